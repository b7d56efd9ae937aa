/** The context classes of the list-append workload. */
package dev.tenure.testkit.workload.lists;
