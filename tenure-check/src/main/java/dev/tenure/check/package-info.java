/**
 * Checks the documented promises from outside, while faults overlap. Start from {@link CheckRun}.
 */
package dev.tenure.check;
