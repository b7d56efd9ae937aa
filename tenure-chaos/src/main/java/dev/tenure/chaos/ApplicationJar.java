package dev.tenure.chaos;

import static java.util.Objects.requireNonNull;

import dev.tenure.chaos.application.Cell;
import dev.tenure.chaos.application.CellGroup;
import dev.tenure.chaos.application.DefectiveContext;
import dev.tenure.chaos.application.ListBucket;
import dev.tenure.chaos.application.ListTable;
import dev.tenure.instrument.ApplicationLoader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Assembles the jar that the nodes of a {@link ChaosCluster} run. */
public final class ApplicationJar {
  private static final List<Class<?>> BUILT_IN_CLASSES =
      List.of(
          Cell.class, CellGroup.class, DefectiveContext.class, ListBucket.class, ListTable.class);

  private final Map<String, byte[]> entries = new TreeMap<>();

  /** Starts with the contexts that the faults and the list workload use. */
  public ApplicationJar() throws IOException {
    for (Class<?> type : BUILT_IN_CLASSES) {
      addClass(type);
    }
  }

  /** Adds a top-level class and its nested classes. */
  public void addClass(Class<?> type) throws IOException {
    for (Class<?> member : type.getNestMembers()) {
      String entryName = toEntryName(member.getName());
      try (InputStream input = requireNonNull(type.getResourceAsStream("/" + entryName))) {
        entries.put(entryName, input.readAllBytes());
      }
    }
  }

  public void addApplication(Path jar) {
    ApplicationLoader.selectClassFiles(jar)
        .forEach((name, bytes) -> entries.put(toEntryName(name), bytes));
  }

  void writeTo(Path file) throws IOException {
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(file))) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        output.putNextEntry(new JarEntry(entry.getKey()));
        output.write(entry.getValue());
      }
    }
  }

  private static String toEntryName(String className) {
    return className.replace('.', '/') + ".class";
  }
}
