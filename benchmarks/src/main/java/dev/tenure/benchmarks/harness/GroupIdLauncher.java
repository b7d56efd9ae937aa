package dev.tenure.benchmarks.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * Makes each node of a local cluster run with its process id as its group id, which needs root. A
 * packet filter can then tell the nodes apart.
 */
final class GroupIdLauncher {
  private static final String SCRIPT =
      """
      #!/bin/sh
      exec setpriv --regid=$$ --keep-groups "$WRAPPED_TENURE" "$@"
      """;

  private GroupIdLauncher() {}

  /**
   * Returns {@code executable} with a {@code tenure.home} of {@code directory}, from which it
   * starts nodes.
   */
  static Subprocess wrapCommand(Path executable, Path directory) throws IOException {
    Path launcher = Files.createDirectories(directory.resolve("bin")).resolve("tenure");
    Files.writeString(launcher, SCRIPT);
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    String inheritedOptions = System.getenv().getOrDefault("TENURE_JAVA_OPTIONS", "");
    return Subprocess.of(
        "env",
        "WRAPPED_TENURE=" + executable.toAbsolutePath(),
        "TENURE_JAVA_OPTIONS=" + inheritedOptions + " -Dtenure.home=" + directory,
        executable);
  }
}
