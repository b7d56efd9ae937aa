/** A workload on the entries of one large collection. Start from {@link CollectionScenario}. */
package dev.tenure.benchmarks.collection;
