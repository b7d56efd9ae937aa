package dev.tenure.benchmarks.registration;

import dev.tenure.benchmarks.harness.Measurement;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;

/** A fresh cluster that implements the registration rules. Closing it stops its processes. */
interface RegistrationSystem extends Closeable {
  void importCatalog(Path catalogDirectory) throws IOException, InterruptedException, SQLException;

  Measurement replayTrace(Phase phase, Path historyFile)
      throws IOException, InterruptedException, SQLException;

  void exportState(Path exportDirectory) throws IOException, SQLException;
}
