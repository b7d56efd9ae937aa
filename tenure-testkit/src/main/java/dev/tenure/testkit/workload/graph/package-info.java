/** The context class of the graph workload. */
package dev.tenure.testkit.workload.graph;
