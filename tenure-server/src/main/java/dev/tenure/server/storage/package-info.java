/**
 * A node's data directory, and the implementation of the core's disk interface on real files. Start
 * from {@link DataDirectory} and {@link FileDisk}.
 */
package dev.tenure.server.storage;
