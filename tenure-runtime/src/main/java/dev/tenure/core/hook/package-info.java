/**
 * The static methods that rewritten application code calls, to count steps, bound library calls and
 * stay deterministic. Start from {@link Hooks} and {@link RunScope}.
 */
package dev.tenure.core.hook;
