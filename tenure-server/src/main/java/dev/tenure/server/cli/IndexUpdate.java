package dev.tenure.server.cli;

import dev.tenure.client.Connection;
import dev.tenure.core.execution.IndexStates;
import dev.tenure.server.data.IndexBuilder;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.nio.file.Path;

/** The last step of each command after which an index can be incomplete or unverified. */
final class IndexUpdate {
  private IndexUpdate() {}

  /** Builds the indexes, prints their duplicates, and returns the number of those. */
  static long updateIndexes(Path descriptorFile, AdminSession session, int activeVersion)
      throws IOException {
    Connection client = ClusterOption.openConnection(descriptorFile);
    try {
      return new IndexBuilder(
              new SessionConnection(session),
              client,
              activeVersion,
              new CountReporter()::reportCount,
              System.out::println)
          .updateIndexes();
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + "\nAn index may be incomplete, which refuses its look-ups and unique values. 'tenure deploy' with the current jar builds it.",
          e);
    } finally {
      client.close();
    }
  }

  /** Like {@link #updateIndexes}, for a command that has not caused the duplicates. */
  static void repairIndexes(Path descriptorFile, AdminSession session, int activeVersion)
      throws IOException {
    long duplicateCount = updateIndexes(descriptorFile, session, activeVersion);
    if (duplicateCount > 0) {
      System.out.println("Warning: " + describeDuplicates(duplicateCount));
    }
  }

  /**
   * Like {@link #repairIndexes}, for indexes that serve meanwhile, so that a failure only warns.
   */
  static void verifyIndexes(Path descriptorFile, AdminSession session, int activeVersion) {
    if (activeVersion < IndexStates.MIN_ACTIVE_VERSION) {
      System.out.println("No index is verified until 'tenure upgrade finalize'.");
      return;
    }
    try {
      repairIndexes(descriptorFile, session, activeVersion);
    } catch (IOException e) {
      System.err.println("Warning: cannot verify the indexes: " + e.getMessage());
    }
  }

  static String describeDuplicates(long duplicateCount) {
    return "duplicates of unique values: "
        + duplicateCount
        + ". The indexes serve, and reject further ones. Correct these, and run 'tenure deploy' with the current jar.";
  }
}
