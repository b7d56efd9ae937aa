/** Refusals: why the runtime did not run or commit an event, and when to try again. */
package dev.tenure.core.refusal;
