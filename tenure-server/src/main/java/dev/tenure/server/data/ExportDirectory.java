package dev.tenure.server.data;

import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Schema;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The files of one export. They get their names only when all are durable, and replace no other
 * file. Only their owner can read them.
 */
public final class ExportDirectory {
  private final Path directory;
  private final Map<Path, ClassModel> classesByFile = new LinkedHashMap<>();

  /**
   * Selects the classes with {@code classNames} or, if there are none, every topmost class.
   *
   * @throws IllegalArgumentException if {@code schema} lacks a class
   * @throws IOException if the file of a class exists
   */
  public ExportDirectory(Path directory, Schema schema, List<String> classNames)
      throws IOException {
    this.directory = directory;
    List<ClassModel> classes =
        classNames.isEmpty()
            ? schema.getClasses().stream()
                .filter(model -> model.getId() == model.getRootId())
                .toList()
            : classNames.stream().map(schema::getClassModel).toList();
    for (ClassModel model : classes) {
      Path file = directory.resolve(selectName(schema, model) + ".jsonl");
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new IOException(file + " already exists");
      }
      classesByFile.put(file, model);
    }
  }

  /** Writes the files, and returns their line counts. */
  public Map<Path, Integer> writeFiles(BackupExporter exporter) throws IOException {
    Map<Path, Integer> lineCounts = new LinkedHashMap<>();
    Map<Path, Path> partialFiles = new LinkedHashMap<>();
    try (FileChannel directoryEntries = FileChannel.open(directory)) {
      for (Map.Entry<Path, ClassModel> entry : classesByFile.entrySet()) {
        Path partialFile = Files.createTempFile(directory, ".export-", ".partial");
        partialFile.toFile().deleteOnExit();
        partialFiles.put(entry.getKey(), partialFile);
        try (FileChannel file = FileChannel.open(partialFile, StandardOpenOption.WRITE)) {
          lineCounts.put(
              entry.getKey(),
              exporter.writeContexts(entry.getValue(), Channels.newOutputStream(file)));
          file.force(true);
        }
      }
      for (Map.Entry<Path, Path> entry : partialFiles.entrySet()) {
        Files.move(entry.getValue(), entry.getKey());
      }
      directoryEntries.force(true);
    } finally {
      for (Path partialFile : partialFiles.values()) {
        Files.deleteIfExists(partialFile);
      }
    }
    return lineCounts;
  }

  private static String selectName(Schema schema, ClassModel model) {
    boolean isUnique =
        schema.getClasses().stream()
                .filter(other -> other.toString().equals(model.toString()))
                .count()
            == 1;
    return isUnique ? model.toString() : model.getType().getName();
  }
}
