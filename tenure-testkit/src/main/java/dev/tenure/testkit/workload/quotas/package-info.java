/** The application of {@link dev.tenure.testkit.workload.QuotaWorkload}. */
package dev.tenure.testkit.workload.quotas;
