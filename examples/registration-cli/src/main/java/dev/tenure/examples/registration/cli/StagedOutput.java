package dev.tenure.examples.registration.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The files of one command, which are written under temporary names and get their own only when all
 * are complete. A file that the command could not have written is never replaced.
 */
final class StagedOutput implements AutoCloseable {
  private final Map<Path, Path> stagedByTarget = new LinkedHashMap<>();

  /** Returns the path at which to write {@code target}, a file or directory that must not exist. */
  Path stageNew(Path target) throws IOException {
    if (!Files.notExists(target, LinkOption.NOFOLLOW_LINKS)) {
      throw new InputException(target + " exists already; remove it, or name another directory");
    }
    return stagePath(target);
  }

  /**
   * Returns the path at which to write {@code file}. If nothing is written there, an earlier file
   * is deleted.
   *
   * @param prefix the text with which every output of this kind starts
   */
  Path stageReplacement(Path file, String prefix) throws IOException {
    if (Files.notExists(file)) {
      return stagePath(file);
    }
    if (!Files.isRegularFile(file) || (Files.size(file) > 0 && !startsWith(file, prefix))) {
      throw new InputException(
          file + " exists, and is not an earlier output of this command; name another path");
    }
    return stagePath(file.toRealPath());
  }

  /**
   * Replaces the earlier files. An interruption leaves some missing, and never two outputs mixed.
   */
  void publishFiles() throws IOException {
    for (Path staged : stagedByTarget.values()) {
      for (Path path : listTree(staged.resolveSibling(""))) {
        try (FileChannel channel = FileChannel.open(path)) {
          channel.force(true);
        }
      }
    }
    for (Path target : stagedByTarget.keySet()) {
      Files.deleteIfExists(target);
    }
    for (Map.Entry<Path, Path> entry : stagedByTarget.entrySet()) {
      if (Files.exists(entry.getValue())) {
        Files.move(entry.getValue(), entry.getKey());
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Path staged : stagedByTarget.values()) {
      for (Path path : listTree(staged.resolveSibling("")).reversed()) {
        Files.delete(path);
      }
    }
  }

  private Path stagePath(Path target) throws IOException {
    Path absolute = target.toAbsolutePath().normalize();
    if (stagedByTarget.containsKey(absolute)) {
      throw new InputException(target + " is named for two outputs");
    }
    Path parent = Files.createDirectories(absolute.resolveSibling(""));
    Path staged = Files.createTempDirectory(parent, ".partial-").resolve(absolute.getFileName());
    stagedByTarget.put(absolute, staged);
    return staged;
  }

  private static boolean startsWith(Path file, String prefix) throws IOException {
    byte[] expected = prefix.getBytes(StandardCharsets.UTF_8);
    try (InputStream stream = CsvTable.openStream(file)) {
      return Arrays.equals(stream.readNBytes(expected.length), expected);
    }
  }

  private static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }
}
