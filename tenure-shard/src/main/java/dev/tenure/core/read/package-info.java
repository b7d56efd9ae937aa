/**
 * Reads that run on snapshots, and so take no access and validate nothing. Start with {@link
 * dev.tenure.core.read.SnapshotReader}.
 */
package dev.tenure.core.read;
