package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import dev.tenure.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A context with an exact counter, a map of enum keys, and entries that have timers. */
@Context
public class Article {
  /** The key of a map. */
  public enum Region {
    NORTH,
    SOUTH
  }

  /** The result of a read that uses streams. */
  public record Description(String merchantId, long soldCount, int stockCount, List<String> tags) {}

  private record Hold(Region region, Timer expiry) {}

  private static final Duration HOLD_DURATION = Duration.ofMillis(50);

  @Id private final String id;
  private final String merchantId;
  private final Map<Region, Integer> stock = new EnumMap<>(Region.class);
  private final Map<String, Hold> holds = new HashMap<>();
  private long soldCount;

  Article(String id, String merchantId) {
    this.id = id;
    this.merchantId = merchantId;
  }

  public Description describeArticle() {
    return new Description(
        merchantId,
        soldCount,
        stock.values().stream().mapToInt(Integer::intValue).sum(),
        stock.keySet().stream().map(Region::name).toList());
  }

  public Region holdItem(String customerId, Region region) {
    stock.merge(region, -1, Integer::sum);
    Timer expiry =
        Tenure.scheduleEvent(HOLD_DURATION, Tenure.getRef(this), Article::releaseItem, customerId);
    holds.put(customerId, new Hold(region, expiry));
    return region;
  }

  public void releaseItem(String customerId) {
    Hold hold = holds.remove(customerId);
    if (hold != null) {
      stock.merge(hold.region(), 1, Integer::sum);
    }
  }

  String getId() {
    return id;
  }

  String getMerchantId() {
    return merchantId;
  }

  /** Returns the number of sales, including this one. */
  long sellItem(String customerId) {
    Hold hold = holds.remove(customerId);
    if (hold != null) {
      Tenure.cancelTimer(hold.expiry());
    } else {
      stock.put(Region.NORTH, stock.getOrDefault(Region.NORTH, 0) - 1);
    }
    return ++soldCount;
  }
}
