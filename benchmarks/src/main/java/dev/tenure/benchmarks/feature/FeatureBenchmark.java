package dev.tenure.benchmarks.feature;

import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Times features one request at a time, alternately through the Java client and HTTP. */
public final class FeatureBenchmark implements AutoCloseable {
  private static final List<String> HEADER_LINES =
      List.of(
          "| feature | small *n* | Java, ms | HTTP, ms | large *n* | Java, ms | HTTP, ms |",
          "| --- | ---: | ---: | ---: | ---: | ---: | ---: |");

  private final JsonClient jsonClient;
  private final TenureClient client;
  private final double scale;
  private int shopCount;

  /** Connects to a new cluster. The sizes of the large inputs are multiplied by {@code scale}. */
  public FeatureBenchmark(Path descriptorFile, double scale) throws IOException {
    this.jsonClient = new JsonClient(descriptorFile);
    this.client = TenureClient.connect(descriptorFile);
    this.scale = scale;
  }

  /**
   * Repeats each feature at each size for {@code duration}, and at least once. Returns the lines of
   * a Markdown table of median latencies, or throws at the first wrong answer.
   */
  public List<String> measureFeatures(List<Feature> features, Duration duration)
      throws IOException, InterruptedException {
    List<String> lines = new ArrayList<>(HEADER_LINES);
    for (Feature feature : features) {
      List<String> smallCells = measureFeature(feature, feature.smallSize, duration);
      List<String> largeCells =
          feature.largeSize == feature.smallSize
              ? List.of("| |")
              : measureFeature(feature, (int) Math.ceil(feature.largeSize * scale), duration);
      for (int index = 0; index < smallCells.size(); index++) {
        lines.add(
            "| %s | %s | %s |"
                .formatted(
                    feature.descriptions.get(index), smallCells.get(index), largeCells.get(index)));
      }
    }
    return lines;
  }

  @Override
  public void close() throws IOException {
    client.close();
    jsonClient.close();
  }

  private List<String> measureFeature(Feature feature, int size, Duration duration)
      throws IOException, InterruptedException {
    ShopFixture fixture =
        new ShopFixture(client, jsonClient, client.create(Shop::new, "shop" + shopCount++));
    List<Operation> operations = new OperationFactory(fixture, size).createOperations(feature);
    long deadlineNs = System.nanoTime() + duration.toNanos();
    do {
      operations.forEach(Operation::callThroughJava);
      for (Operation operation : operations) {
        operation.callThroughHttp(jsonClient);
      }
    } while (System.nanoTime() - deadlineNs < 0);
    return operations.stream().map(operation -> formatCells(size, operation)).toList();
  }

  private static String formatCells(int size, Operation operation) {
    return String.format(
        Locale.ROOT,
        "%,d | %.1f | %.1f",
        size,
        operation.getJavaMedianMs(),
        operation.getHttpMedianMs());
  }
}
