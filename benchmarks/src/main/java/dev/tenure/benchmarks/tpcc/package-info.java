/** A workload modeled on TPC-C, with its consistency checks. Start from {@link TpccScenario}. */
package dev.tenure.benchmarks.tpcc;
