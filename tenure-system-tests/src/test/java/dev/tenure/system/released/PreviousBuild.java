package dev.tenure.system.released;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The launcher and jars of 3c12e536, the build of version 8, which {@code
 * scripts/write-previous-build} archived.
 */
final class PreviousBuild {
  private static final Path ARCHIVE = Path.of("src/test/previous-build.zip");

  private PreviousBuild() {}

  /** Installs it in {@code home}, with the third-party jars in {@code libraryDirectory}. */
  static void installBuild(Path home, Path libraryDirectory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(ARCHIVE)) {
      ReleasedCluster.copyTree(zip.getPath("/"), home);
    }
    Files.setPosixFilePermissions(
        home.resolve("bin/tenure"), PosixFilePermissions.fromString("rwx------"));
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(libraryDirectory)) {
      for (Path jar : jars) {
        String name = jar.getFileName().toString();
        if (!name.startsWith("tenure-")) {
          Files.createSymbolicLink(home.resolve("lib").resolve(name), jar);
        }
      }
    }
  }
}
