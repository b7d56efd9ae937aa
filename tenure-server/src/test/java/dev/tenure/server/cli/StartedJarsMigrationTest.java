package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.server.topology.Deployments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster start} of 0.1.0 has recorded the digest of a multi-release jar's base classes. */
class StartedJarsMigrationTest {
  @TempDir Path directory;

  private String baseDigest;

  @BeforeEach
  void recordBaseDigest() throws IOException {
    baseDigest = CodeBundle.of(Map.of("Account", compileClass("base"))).getDigest();
    Files.writeString(directory.resolve("application.sha256"), baseDigest);
  }

  @Test
  void jarIsNotDeployedUntilItChanges() throws IOException {
    assertThat(needsDeployment("base", "versioned")).isFalse();
    assertThat(needsDeployment("base", "versioned")).isFalse();
    assertThat(needsDeployment("base", "changed")).isTrue();
  }

  @Test
  void jarWithOtherBaseClassesLeavesTheDigestUnchanged() throws IOException {
    assertThat(needsDeployment("changed", "versioned")).isTrue();
    assertThat(needsDeployment("base", "versioned")).isFalse();
  }

  @Test
  void digestOfThisReleaseIsNotMigrated() throws IOException {
    new StartedJars(directory).recordSuccess(baseDigest);

    assertThat(needsDeployment("base", "versioned")).isTrue();
  }

  private boolean needsDeployment(String baseField, String versionedField) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.MULTI_RELEASE, "true");
    Path jarFile = Files.createTempFile(directory, "application", ".jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jarFile), manifest)) {
      output.putNextEntry(new JarEntry("Account.class"));
      output.write(compileClass(baseField));
      output.putNextEntry(new JarEntry("META-INF/versions/21/Account.class"));
      output.write(compileClass(versionedField));
    }
    String digest = Deployments.readBundle(jarFile).getDigest();
    StartedJars jars = new StartedJars(directory);
    jars.migrateDigest(jarFile, digest);
    return jars.needsDeployment(digest);
  }

  private byte[] compileClass(String fieldName) throws IOException {
    Path source =
        Files.writeString(
            directory.resolve("Account.java"),
            """
            @dev.tenure.Context public class Account {
              @dev.tenure.Id final String id;
              int %s;
              public Account(String id) { this.id = id; }
            }
            """
                .formatted(fieldName));
    String classPath = Context.class.getProtectionDomain().getCodeSource().getLocation().getPath();
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-cp", classPath, source.toString()))
        .isZero();
    return Files.readAllBytes(directory.resolve("Account.class"));
  }
}
