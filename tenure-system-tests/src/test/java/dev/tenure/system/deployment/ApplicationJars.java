package dev.tenure.system.deployment;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packages a test class and its nested classes as an application. */
public final class ApplicationJars {
  /** By bundle digest. Simulated nodes share it, so that a restart rewrites no class again. */
  private static final Map<String, ApplicationCode> LOADED_CODE = new ConcurrentHashMap<>();

  private ApplicationJars() {}

  public static VersionedRunner createRunner(CodeBundle bundle) {
    return new VersionedRunner(
        bundle,
        classFiles ->
            LOADED_CODE.computeIfAbsent(
                CodeBundle.of(classFiles).getDigest(),
                _ -> ApplicationLoader.loadClassFiles(classFiles)));
  }

  /** Returns a sender that uses the newest client of {@code cluster}. */
  public static Deployer.CommandSender createCommandSender(SimulatedCluster cluster) {
    return (shard, command, arguments) -> {
      CompletableFuture<AdminResult> result = new CompletableFuture<>();
      cluster.getClients().getLast().sendAdminCommand(shard, command, arguments, result::complete);
      return result;
    };
  }

  public static Map<String, byte[]> readClassFiles(Class<?> outerClass) {
    Map<String, byte[]> classFiles = new TreeMap<>();
    for (Class<?> type : outerClass.getNestMembers()) {
      try (InputStream input =
          type.getClassLoader().getResourceAsStream(getEntryName(type.getName()))) {
        classFiles.put(type.getName(), input.readAllBytes());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return classFiles;
  }

  public static Path writeJar(Class<?> outerClass, Path directory) throws IOException {
    Path jarFile = directory.resolve(outerClass.getSimpleName() + ".jar");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
      for (Map.Entry<String, byte[]> classFile : readClassFiles(outerClass).entrySet()) {
        jar.putNextEntry(new JarEntry(getEntryName(classFile.getKey())));
        jar.write(classFile.getValue());
      }
    }
    return jarFile;
  }

  private static String getEntryName(String className) {
    return className.replace('.', '/') + ".class";
  }
}
