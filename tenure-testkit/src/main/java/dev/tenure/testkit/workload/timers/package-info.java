/** The context class of the timer workload. */
package dev.tenure.testkit.workload.timers;
