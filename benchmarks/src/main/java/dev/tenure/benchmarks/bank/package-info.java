/** The bank workload: transfers between accounts. Start from {@link BankScenario}. */
package dev.tenure.benchmarks.bank;
