/**
 * The interface between the commit protocol and application code: an {@link EventRunner} reads a
 * {@link StateView} and returns a {@link RunResult}.
 */
package dev.tenure.core.run;
