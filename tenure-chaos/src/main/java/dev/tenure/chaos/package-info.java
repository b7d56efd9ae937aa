/**
 * The {@code chaos} command, which injects one fault at a time into a cluster of real processes
 * under load, and checks the history. Start from {@link ChaosRun}.
 */
package dev.tenure.chaos;
