package dev.tenure.server.cli;

import dev.tenure.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The digests by which {@code cluster start} recognizes a jar that it must not deploy again. */
final class StartedJars {
  /** The jar that {@code cluster start} last deployed. */
  private final Path deployedFile;

  /** A later jar that it has tried to deploy. */
  private final Path pendingFile;

  /** A later jar that it has tried to deploy, and that {@code tenure deploy} has then deployed. */
  private final Path completedFile;

  StartedJars(Path clusterDirectory) {
    deployedFile = clusterDirectory.resolve("application.sha256");
    pendingFile = clusterDirectory.resolve("application-pending.sha256");
    completedFile = clusterDirectory.resolve("application-completed.sha256");
  }

  boolean needsDeployment(String digest) throws IOException {
    return !containsDigest(deployedFile, digest) && !containsDigest(completedFile, digest);
  }

  void recordAttempt(String digest) throws IOException {
    PrivateFiles.replaceFile(pendingFile, digest);
  }

  void recordSuccess(String digest) throws IOException {
    PrivateFiles.replaceFile(deployedFile, digest);
    Files.deleteIfExists(pendingFile);
    Files.deleteIfExists(completedFile);
  }

  /** A start with the jar that {@code tenure deploy} has completed supersedes the earlier jar. */
  void recordSkippedStart(String digest) throws IOException {
    if (containsDigest(completedFile, digest)) {
      recordSuccess(digest);
    }
  }

  /** Writes nothing unless {@code digest} is that of a failed attempt. */
  void recordDeployCommand(String digest) throws IOException {
    if (containsDigest(pendingFile, digest)) {
      PrivateFiles.replaceFile(completedFile, digest);
    }
  }

  private static boolean containsDigest(Path file, String digest) throws IOException {
    return PrivateFiles.isPresent(file) && Files.readString(file).equals(digest);
  }
}
