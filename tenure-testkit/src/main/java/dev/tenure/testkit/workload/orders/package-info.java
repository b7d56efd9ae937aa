/** The application of {@link dev.tenure.testkit.workload.OrderWorkload}. */
package dev.tenure.testkit.workload.orders;
