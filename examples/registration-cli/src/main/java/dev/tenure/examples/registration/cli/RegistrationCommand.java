package dev.tenure.examples.registration.cli;

import dev.tenure.ContextNotFoundException;
import dev.tenure.client.RefusedException;
import dev.tenure.client.SubscriptionException;
import dev.tenure.client.TenureClient;
import dev.tenure.client.UnknownOutcomeException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/registration}. */
@Command(
    name = "registration",
    description = "Loads, drives and exports the course registration application.",
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class RegistrationCommand {
  static final String CLUSTER_DESCRIPTION = "The descriptor that 'tenure cluster start' wrote.";

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean isHelpRequested;

  private final PrintWriter out;
  private final PrintWriter err;

  private RegistrationCommand(PrintWriter out, PrintWriter err) {
    this.out = out;
    this.err = err;
  }

  public static void main(String[] arguments) {
    System.exit(
        execute(
            new PrintWriter(System.out, true, System.out.charset()),
            new PrintWriter(System.err, true, System.err.charset()),
            arguments));
  }

  /** Runs a command, and returns its exit status: 0, 1 for a failure or 2 for invalid input. */
  public static int execute(PrintWriter out, PrintWriter err, String... arguments) {
    return new CommandLine(new RegistrationCommand(out, err))
        .addSubcommand(new ReplayCommand(out, err))
        .setOut(out)
        .setErr(err)
        .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception, err))
        .execute(arguments);
  }

  @Command(
      name = "import",
      description =
          "Validate a catalog and load it, or its difference. Run it again after an interruption.")
  void importCatalog(
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "FILE",
              description = CLUSTER_DESCRIPTION)
          Path descriptor,
      @Parameters(paramLabel = "CATALOG_DIRECTORY") Path directory)
      throws IOException {
    long startNs = System.nanoTime();
    Catalog catalog = CatalogReader.readCatalog(directory);
    try (TenureClient client = TenureClient.connect(descriptor)) {
      CatalogUpdater updater = new CatalogUpdater(client, catalog);
      if (updater.isCatalogChanged()) {
        updater.applyDifference().printReport(out);
      } else if (new Importer(client, catalog, err).importCatalog()) {
        out.printf(
            "Imported %s in %.1f s.%n",
            catalog.describeSize(), (System.nanoTime() - startNs) / 1e9);
      } else {
        out.println("The cluster has this catalog already. Nothing was changed.");
      }
    }
  }

  @Command(name = "export", description = "Write the cluster's state as CSV files.")
  void exportState(
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "FILE",
              description = CLUSTER_DESCRIPTION)
          Path descriptor,
      @Option(
              names = "--by-events",
              description =
                  "Read through the application's methods, with the client token alone. It fails if the state changes.")
          boolean isByEvents,
      @Option(
              names = "--max-pause-ms",
              defaultValue = "50",
              paramLabel = "MILLISECONDS",
              description = "How long the cut may delay commits. Default: ${DEFAULT-VALUE}.")
          int maxPauseMs,
      @Parameters(paramLabel = "DIRECTORY") Path directory)
      throws IOException {
    if (isByEvents) {
      try (TenureClient client = TenureClient.connect(descriptor)) {
        new Exporter(new EventStateReader(client), directory).exportState();
      } catch (ContextNotFoundException e) {
        throw new InputException(StateReader.MISSING_MESSAGE, e);
      }
    } else {
      new Exporter(new CutStateReader(descriptor, maxPauseMs, directory), directory).exportState();
    }
    out.println("Exported the state to " + directory + ".");
  }

  @Command(
      name = "offers",
      description = "Print each offer of a seat to a waiting student, until interrupted.")
  void printOffers(
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "FILE",
              description = CLUSTER_DESCRIPTION)
          Path descriptor,
      @Option(
              names = "--subscription",
              defaultValue = "mailer",
              paramLabel = "NAME",
              description = "Continues where the last subscriber with this name stopped.")
          String name)
      throws IOException {
    try (TenureClient client = TenureClient.connect(descriptor)) {
      new OfferPrinter(out).printOffers(client, name);
    }
  }

  @Command(
      name = "check",
      description =
          "Validate a catalog without a cluster and, if given, the invariants of an export.")
  void checkFiles(
      @Parameters(paramLabel = "CATALOG_DIRECTORY") Path catalogDirectory,
      @Parameters(paramLabel = "EXPORT_DIRECTORY", arity = "0..1") @Nullable Path exportDirectory) {
    Catalog catalog = CatalogReader.readCatalog(catalogDirectory);
    if (exportDirectory == null) {
      out.printf(
          "The catalog is valid: %s (digest %s).%n",
          catalog.describeSize(), catalog.computeDigest());
    } else {
      out.printf(
          "The invariants hold: %,d enrollments obey every rule, and all rosters and counters match them.%n",
          ExportChecker.checkExport(catalog, exportDirectory));
    }
  }

  @Command(
      name = "generate",
      description = "Write a synthetic opening of registration: catalog/ and trace.csv.")
  void generateWorkload(
      @Option(
              names = "--students",
              defaultValue = "400000",
              paramLabel = "N",
              description = "The number of students, which also scales the catalog.")
          int studentCount,
      @Option(
              names = "--rate",
              defaultValue = "20000",
              paramLabel = "N",
              description = "Requests per second.")
          int requestsPerSecond,
      @Option(
              names = "--seconds",
              defaultValue = "30",
              paramLabel = "N",
              description = "The measured duration.")
          int seconds,
      @Option(
              names = "--warmup-seconds",
              defaultValue = "5",
              paramLabel = "N",
              description = "The duration before time zero.")
          int warmUpSeconds,
      @Option(
              names = "--seed",
              defaultValue = "1",
              paramLabel = "N",
              description = "The random seed.")
          long seed,
      @Parameters(paramLabel = "DIRECTORY") Path directory)
      throws IOException {
    requireAtLeast("--students", studentCount, 1);
    requireAtLeast("--rate", requestsPerSecond, 1);
    requireAtLeast("--seconds", seconds, 1);
    requireAtLeast("--warmup-seconds", warmUpSeconds, 0);
    SplittableRandom random = new SplittableRandom(seed);
    Catalog catalog = CatalogGenerator.generateCatalog(studentCount, random);
    try (StagedOutput output = new StagedOutput()) {
      Path traceFile = output.stageNew(directory.resolve("trace.csv"));
      CatalogGenerator.writeCatalog(catalog, output.stageNew(directory.resolve("catalog")));
      new TraceGenerator(catalog, random)
          .writeTrace(traceFile, requestsPerSecond, warmUpSeconds, seconds);
      output.publishFiles();
    }
    out.printf(
        "Generated %s, and %d s of %,d requests/s.%n",
        catalog.describeSize(), seconds, requestsPerSecond);
  }

  static void requireAtLeast(String option, int value, int minimum) {
    if (value < minimum) {
      throw new InputException(option + " must be at least " + minimum + ", got " + value);
    }
  }

  /** Prints an expected failure without a stack trace, and rethrows any other. */
  private static int reportFailure(Exception exception, PrintWriter err) throws Exception {
    Throwable failure =
        exception instanceof CompletionException && exception.getCause() != null
            ? exception.getCause()
            : exception;
    err.println(
        "error: "
            + switch (failure) {
              // Its message is only the path; the class names the cause.
              case FileSystemException _ -> failure.toString();
              case InputException _,
                  IOException _,
                  RefusedException _,
                  SubscriptionException _,
                  UnknownOutcomeException _ ->
                  failure.getMessage();
              default -> throw exception;
            });
    return failure instanceof InputException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
