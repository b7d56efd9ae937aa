/** The invoice workload. Start from {@link InvoiceScenario}. */
package dev.tenure.benchmarks.invoice;
