/**
 * The operator's side of a cluster: inspecting it, and changing its members, shards and
 * application.
 */
package dev.tenure.server.topology;
