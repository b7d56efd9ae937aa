/** The built-in workloads of the seeded scenarios. Their contexts are in the subpackages. */
package dev.tenure.testkit.workload;
