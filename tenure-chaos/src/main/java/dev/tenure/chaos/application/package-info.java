/** The contexts that the {@code chaos} command deploys for its workloads and faults. */
package dev.tenure.chaos.application;
