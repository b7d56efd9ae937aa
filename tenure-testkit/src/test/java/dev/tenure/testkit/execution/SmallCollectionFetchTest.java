package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How often a run is repeated if it reads an entry in each of several remote contexts. */
class SmallCollectionFetchTest {
  private static final int VARIANT_COUNT = 8;

  /** The owner of several variants. */
  @Context
  public static class Product {
    @Id private final String id;
    private final Map<Integer, Variant> variants = new HashMap<>();

    public Product(String id, int variantCount) {
      this.id = id;
      for (int index = 0; index < variantCount; index++) {
        variants.put(index, new Variant(id + "/" + index));
      }
    }

    public String getId() {
      return id;
    }

    public int sumStock() {
      return variants.values().stream().mapToInt(variant -> variant.stock.get("north")).sum();
    }
  }

  /** A context with a small map. */
  @Context
  public static class Variant {
    @Id final String id;
    final Map<String, Integer> stock = new HashMap<>(Map.of("north", 1, "south", 2));

    Variant(String id) {
      this.id = id;
    }
  }

  private final SimulatedCluster cluster =
      SimulatedCluster.builder(ApplicationLoader.loadClasses(Product.class, Variant.class))
          .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
          .start();

  @Test
  void firstReadFetchesTheEntriesOfAllContextsTogether() {
    assertThat(countRunsOfReads(1)).isEqualTo(3);
  }

  @Test
  void laterReadsGetTheEntriesWithTheSummaries() {
    countRunsOfReads(5);

    // Two runs each, and a third whenever a shard has used up its credit.
    assertThat(countRunsOfReads(20)).isBetween(40L, 50L);
  }

  private long countRunsOfReads(int productCount) {
    TenureClient client = cluster.getClient();
    long runCount = 0;
    for (int index = 0; index < productCount; index++) {
      Ref<Product> product = client.create(Product::new, productCount + "-" + index, VARIANT_COUNT);
      // The follow-ups of the creation have runs too.
      cluster.runFor(Duration.ofMillis(100));
      long previousCount = cluster.getCounters().get("event.runs");
      assertThat(client.call(product, Product::sumStock)).isEqualTo(VARIANT_COUNT);
      runCount += cluster.getCounters().get("event.runs") - previousCount;
    }

    return runCount;
  }
}
