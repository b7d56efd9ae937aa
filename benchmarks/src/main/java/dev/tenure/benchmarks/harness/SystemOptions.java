package dev.tenure.benchmarks.harness;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that select and configure the system under test. */
public final class SystemOptions {
  @Option(names = "--nodes", paramLabel = "COUNT", description = "The number of Tenure nodes.")
  public int nodeCount = 40;

  @Option(names = "--placement", paramLabel = "POLICY", description = "ownership or scatter.")
  String placement = "ownership";

  @Option(
      names = {"-N", "--node-option"},
      paramLabel = "OPTION",
      description = "An option for 'tenure cluster start', as in -N=--disable=escrow. Repeatable.")
  List<String> nodeOptions = new ArrayList<>();

  @Option(
      names = "--home",
      paramLabel = "DIRECTORY",
      description = "The built checkout whose bin/ commands are measured.")
  Path home = getOwnHome();

  @Option(names = "--tarantool", description = "Measure Tarantool instead, for registration only.")
  public boolean usesTarantool;

  @Option(
      names = "--postgres",
      paramLabel = "VARIANT",
      description = "Measure PostgreSQL instead: ${COMPLETION-CANDIDATES}.")
  public @Nullable PostgresVariant postgresVariant;

  @Option(
      names = "--postgres-bin",
      paramLabel = "DIRECTORY",
      description =
          "The directory of initdb and pg_ctl. By default, the output of 'pg_config --bindir'.")
  public @Nullable Path postgresBinaries;

  @Option(
      names = "--connections",
      paramLabel = "COUNT",
      description = "The size of the PostgreSQL connection pool.")
  public int connectionCount = 2 * Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--postgres-setting",
      paramLabel = "NAME=VALUE",
      description = "A line for postgresql.conf. Repeatable.")
  public List<String> postgresSettings = new ArrayList<>();

  @Option(
      names = "--data",
      paramLabel = "DIRECTORY",
      description = "The parent of the temporary data directories. Its disk is the one measured.")
  Path dataDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep data directories, logs and histories.")
  boolean keepsFiles;

  /** Whether each node runs under a group id of its own, which a packet filter needs. */
  public boolean separatesNodeGroups;

  /** Returns the checkout that this program runs from. */
  public static Path getOwnHome() {
    return Path.of(System.getProperty("tenure.home", "."));
  }

  /** Returns this program's jar, which is also the application that has its context classes. */
  public static Path getOwnJar() {
    return getOwnHome().resolve("benchmarks/target/benchmarks.jar");
  }

  /** Returns a program in {@code benchmarks/tools} of the checkout that this program runs from. */
  public static Path resolveTool(String name) {
    return getOwnHome().resolve("benchmarks/tools").resolve(name);
  }

  public Path resolveInHome(String relativePath) {
    return home.resolve(relativePath);
  }

  public TemporaryDirectory createTemporaryDirectory() throws IOException {
    return new TemporaryDirectory(dataDirectory, keepsFiles);
  }

  /** Returns whether the system under test is Tenure, and not a peer. */
  public boolean isTenure() {
    if (usesTarantool && postgresVariant != null) {
      throw new IllegalArgumentException("give either --tarantool or --postgres");
    }
    return !usesTarantool && postgresVariant == null;
  }

  String describeSystem() {
    if (isTenure()) {
      return "Tenure " + placement + " on " + nodeCount + " nodes";
    }
    return usesTarantool ? "Tarantool" : "PostgreSQL " + postgresVariant;
  }
}
