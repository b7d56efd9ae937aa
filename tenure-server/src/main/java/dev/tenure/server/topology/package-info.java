/** The operator's side of placement: inspecting a cluster, and changing its members and shards. */
package dev.tenure.server.topology;
