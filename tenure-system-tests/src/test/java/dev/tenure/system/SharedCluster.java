package dev.tenure.system;

import dev.tenure.chaos.ChaosCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Supplies one {@link TestCluster} to all test classes, and stops it after the last. */
final class SharedCluster extends TypeBasedParameterResolver<ChaosCluster> {
  @Override
  public ChaosCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(SharedCluster.class, _ -> startCluster(), ChaosCluster.class);
  }

  /** The directory is in the build output, so that the nodes' logs outlast a failed test. */
  private static ChaosCluster startCluster() {
    try {
      return TestCluster.startCluster(Files.createTempDirectory(Path.of("target"), "cluster-"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
