package dev.tenure.server.cli;

import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.transport.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The digests by which {@code cluster start} recognizes a jar that it must not deploy again. */
final class StartedJars {
  /** Marks a digest of the classes for Java 25. That of 0.1.0 covers a jar's base classes. */
  private static final String DIGEST_PREFIX = "java25:";

  /** The jar that {@code cluster start} last deployed. */
  private final Path deployedFile;

  /** A later jar that it has tried to deploy. */
  private final Path pendingFile;

  /** A later jar that it has tried to deploy, and that {@code tenure deploy} has then deployed. */
  private final Path completedFile;

  /** The jar that {@code tenure deploy} last deployed while {@link #completedFile} existed. */
  private final Path latestFile;

  StartedJars(Path clusterDirectory) {
    deployedFile = clusterDirectory.resolve("application.sha256");
    pendingFile = clusterDirectory.resolve("application-pending.sha256");
    completedFile = clusterDirectory.resolve("application-completed.sha256");
    latestFile = clusterDirectory.resolve("application-latest.sha256");
  }

  /** Replaces the digest that 0.1.0 recorded for {@code jarFile}, if any, by {@code digest}. */
  void migrateDigest(Path jarFile, String digest) throws IOException {
    if (!PrivateFiles.isPresent(deployedFile)) {
      return;
    }
    String recordedDigest = Files.readString(deployedFile);
    if (!recordedDigest.startsWith(DIGEST_PREFIX) && hasBaseDigest(jarFile, recordedDigest)) {
      writeDigest(deployedFile, digest);
    }
  }

  boolean needsDeployment(String digest) throws IOException {
    return !containsDigest(deployedFile, digest) && !containsDigest(completedFile, digest);
  }

  void recordAttempt(String digest) throws IOException {
    writeDigest(pendingFile, digest);
  }

  void recordSuccess(String digest) throws IOException {
    writeDigest(deployedFile, digest);
    Files.deleteIfExists(pendingFile);
    Files.deleteIfExists(completedFile);
    Files.deleteIfExists(latestFile);
  }

  /** A start with the jar that {@code tenure deploy} has completed supersedes the earlier jar. */
  void recordSkippedStart(String digest) throws IOException {
    if (containsDigest(completedFile, digest)) {
      recordSuccess(digest);
    } else if (containsDigest(latestFile, digest)) {
      // The completed jar was rolled back to this one, so a start with it is a change again.
      Files.deleteIfExists(completedFile);
    }
  }

  /** Writes nothing unless this or an earlier deployment has completed a failed attempt. */
  void recordDeployCommand(String digest) throws IOException {
    if (containsDigest(pendingFile, digest)) {
      writeDigest(completedFile, digest);
    }
    if (PrivateFiles.isPresent(completedFile)) {
      writeDigest(latestFile, digest);
    }
  }

  private static boolean hasBaseDigest(Path jarFile, String digest) {
    try {
      return CodeBundle.of(ApplicationLoader.selectBaseClassFiles(jarFile))
          .getDigest()
          .equals(digest);
    } catch (IllegalArgumentException _) {
      // 0.1.0 recorded no jar whose base classes are invalid.
      return false;
    }
  }

  private static void writeDigest(Path file, String digest) throws IOException {
    PrivateFiles.replaceFile(file, DIGEST_PREFIX + digest);
  }

  private static boolean containsDigest(Path file, String digest) throws IOException {
    return PrivateFiles.isPresent(file) && Files.readString(file).endsWith(digest);
  }
}
