/**
 * Takes a consistent cut of all shards, stores it in a file, and restores it. {@link BackupClient}
 * and {@link RestoreClient} drive the shards, which answer through {@link BackupService}.
 */
package dev.tenure.core.backup;
