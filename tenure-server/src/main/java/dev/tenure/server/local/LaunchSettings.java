package dev.tenure.server.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How a {@link LocalCluster} launches its nodes. Immutable.
 *
 * @param nodeOptions options of {@code tenure node} by name, such as {@code --placement}
 * @param isDetached whether nodes outlive the process that starts them
 */
public record LaunchSettings(
    int initialNodeCount,
    Map<String, String> nodeOptions,
    List<String> jvmOptions,
    boolean usesTls,
    boolean isDetached) {
  public LaunchSettings {
    if (initialNodeCount < 1) {
      throw new IllegalArgumentException(
          "the node count must be positive, got " + initialNodeCount);
    }
    nodeOptions = Map.copyOf(nodeOptions);
    jvmOptions = List.copyOf(jvmOptions);
  }

  /** Returns the default settings, with which nodes end when this process ends. */
  public static LaunchSettings of(int nodeCount, Path applicationJar) {
    Map<String, String> nodeOptions = Map.of("--app", applicationJar.toAbsolutePath().toString());
    return new LaunchSettings(nodeCount, nodeOptions, List.of(), false, false);
  }

  public LaunchSettings withNodeOption(String name, String value) {
    Map<String, String> options = new TreeMap<>(nodeOptions);
    options.put(name, value);
    return new LaunchSettings(initialNodeCount, options, jvmOptions, usesTls, isDetached);
  }

  /** Adds a JVM option, which must not contain whitespace. */
  public LaunchSettings withJvmOption(String option) {
    List<String> options = new ArrayList<>(jvmOptions);
    options.add(option);
    return new LaunchSettings(initialNodeCount, nodeOptions, options, usesTls, isDetached);
  }

  public LaunchSettings withTls() {
    return new LaunchSettings(initialNodeCount, nodeOptions, jvmOptions, true, isDetached);
  }
}
