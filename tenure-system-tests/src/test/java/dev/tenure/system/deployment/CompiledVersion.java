package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.core.deployment.CodeBundle;
import dev.tenure.core.deployment.Confirmations;
import dev.tenure.core.deployment.Deployer;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.testkit.SimulatedCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** One version of a test application, compiled from source, with a client of that version. */
final class CompiledVersion {
  private static final String PREAMBLE =
      "package app; import dev.tenure.*; import dev.tenure.client.*; import java.time.*; import java.util.*; ";

  private static final String SECOND_ENTRY = "second";

  private final Path directory;
  private final String namesOption;
  private final ClassLoader classLoader;
  private final CodeBundle bundle;
  private final Map<String, Function<TenureClient, Object>> clientsByExpression = new HashMap<>();

  /**
   * Compiles the context class {@code Account} with an id and {@code members}, and the top-level
   * {@code declarations}.
   */
  CompiledVersion(Path parentDirectory, String supertypes, String members, String declarations) {
    this(parentDirectory, supertypes, members, declarations, "-parameters");
  }

  /** Compiles with {@code namesOption}, the option of javac that records parameter names. */
  CompiledVersion(
      Path parentDirectory,
      String supertypes,
      String members,
      String declarations,
      String namesOption) {
    this.namesOption = namesOption;
    try {
      directory = Files.createTempDirectory(parentDirectory, "version");
      compileSource(
          "Account",
          """
          @Context public class Account %s {
            @Id final String id;
            public Account(String id) { this.id = id; }
            %s
          }
          %s
          """
              .formatted(supertypes, members, declarations));
      Map<String, byte[]> classFiles = new TreeMap<>();
      try (Stream<Path> files = Files.list(directory.resolve("app"))) {
        for (Path file : files.toList()) {
          classFiles.put(
              "app." + file.getFileName().toString().replace(".class", ""),
              Files.readAllBytes(file));
        }
      }
      bundle = CodeBundle.of(classFiles);
      classLoader =
          new URLClassLoader(
              new URL[] {
                directory.toUri().toURL(),
                Files.createDirectory(directory.resolve(SECOND_ENTRY)).toUri().toURL()
              },
              getClass().getClassLoader());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the client the classes {@code names}, which it has not loaded, in another directory. */
  void moveToSecondClassPathEntry(String... names) throws IOException {
    Path destination = Files.createDirectory(directory.resolve(SECOND_ENTRY).resolve("app"));
    for (String name : names) {
      Files.move(directory.resolve("app/" + name + ".class"), destination.resolve(name + ".class"));
    }
  }

  /** Packages the application's classes, and returns the path of the jar. */
  Path writeJar() {
    Path jar = directory.resolve("application.jar");
    int exitStatus =
        java.util.spi.ToolProvider.findFirst("jar")
            .orElseThrow()
            .run(System.out, System.err, "cf", jar.toString(), "-C", directory.toString(), "app");
    assertThat(exitStatus).isZero();
    return jar;
  }

  CodeBundle getBundle() {
    return bundle;
  }

  /** Starts a cluster of this version with the context {@code Account/a}. */
  SimulatedCluster startCluster(long seed) {
    return startCluster(seed, PlacementPolicy.SCATTER);
  }

  SimulatedCluster startCluster(long seed, PlacementPolicy placement) {
    SimulatedCluster cluster =
        SimulatedCluster.builder(() -> ApplicationJars.createRunner(bundle))
            .setSeed(seed)
            .configureNodes(config -> config.setPlacement(placement))
            .start();
    evaluate(cluster, "client.create(Account::new, \"a\")");
    return cluster;
  }

  /** Deploys this version, and returns the reason if that fails, else the empty string. */
  String tryDeploy(SimulatedCluster cluster, String... droppedNames) {
    return tryDeploy(cluster, ApplicationJars.createCommandSender(cluster), droppedNames);
  }

  String tryDeploy(
      SimulatedCluster cluster, Deployer.CommandSender sender, String... droppedNames) {
    return tryDeploy(cluster, sender, Confirmations.ofDrops(List.of(droppedNames)));
  }

  private String tryDeploy(
      SimulatedCluster cluster, Deployer.CommandSender sender, Confirmations confirmations) {
    return cluster.await(
        new Deployer(sender, cluster.getShardLayout())
            .deployBundle(bundle, confirmations)
            .handle((_, failure) -> failure == null ? "" : failure.getMessage()));
  }

  void deploy(SimulatedCluster cluster, String... droppedNames) {
    assertThat(tryDeploy(cluster, droppedNames)).isEmpty();
  }

  /** Deploys this version with {@code --reuse-stored reusedNames}, which commas separate. */
  void deployReusing(SimulatedCluster cluster, String reusedNames, String... droppedNames) {
    Confirmations confirmations =
        new Confirmations(List.of(droppedNames), List.of(reusedNames.split(",", -1)));
    assertThat(tryDeploy(cluster, ApplicationJars.createCommandSender(cluster), confirmations))
        .isEmpty();
  }

  /** Calls {@code Account/a} from a client of this version, as in {@code pay, new Payment(1)}. */
  Object call(SimulatedCluster cluster, String methodAndArguments) {
    return submit(cluster, methodAndArguments).getOrThrow();
  }

  Outcome<?> submit(SimulatedCluster cluster, String methodAndArguments) {
    return (Outcome<?>)
        cluster.await(
            (CompletableFuture<?>)
                evaluate(
                    cluster,
                    "client.submit(Ref.of(Account.class, \"a\"), Account::"
                        + methodAndArguments
                        + ")"));
  }

  /**
   * Evaluates the Java {@code expression}, which can use {@code client} and this version's classes.
   */
  Object evaluate(SimulatedCluster cluster, String expression) {
    return clientsByExpression
        .computeIfAbsent(expression, this::compileClient)
        .apply(cluster.getClient());
  }

  @SuppressWarnings("unchecked")
  private Function<TenureClient, Object> compileClient(String expression) {
    String name = "Client" + clientsByExpression.size();
    try {
      compileSource(
          name,
          "public class %s implements java.util.function.Function<TenureClient, Object> { public Object apply(TenureClient client) { return %s; } }"
              .formatted(name, expression));
      return (Function<TenureClient, Object>)
          classLoader.loadClass("app." + name).getConstructor().newInstance();
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot create a client for " + expression, e);
    }
  }

  private void compileSource(String className, String source) throws IOException {
    Path file = Files.writeString(directory.resolve(className + ".java"), PREAMBLE + source);
    String classPath =
        Stream.of(Ref.class, TenureClient.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation().getPath())
            .collect(
                Collectors.joining(
                    ":", directory + ":" + directory.resolve(SECOND_ENTRY) + ":", ""));
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    int exitStatus =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                messages,
                messages,
                "-proc:none",
                namesOption,
                "-cp",
                classPath,
                "-d",
                directory.toString(),
                file.toString());
    assertThat(exitStatus).as("%s%n%s", messages, source).isZero();
  }
}
