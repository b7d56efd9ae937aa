package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The owner of merchants, whose sales need exact counters on several shards and so gather them
 * here.
 */
@Context
public class Exchange {
  /** A value with a reference. */
  public record Sale(Ref<Article> article, String merchantId, long soldCount) {}

  /** A context that an ordinary event creates. */
  @Context
  public static class Receipt {
    @Id final String id;
    private final List<Merchant.Bill> bills;

    Receipt(String id, List<Merchant.Bill> bills) {
      this.id = id;
      this.bills = List.copyOf(bills);
    }

    List<Merchant.Bill> getBills() {
      return bills;
    }
  }

  @Id private final String id;
  private final Map<String, Merchant> merchants = new HashMap<>();
  private final NavigableMap<String, Sale> salesByCount = new TreeMap<>();

  public Exchange(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public void addMerchant(Merchant merchant) {
    merchants.put(merchant.getId(), merchant);
  }

  public List<Sale> listBestSellers(int limit) {
    return salesByCount.descendingMap().values().stream().limit(limit).toList();
  }

  Receipt sellArticles(String customerId, List<Article> articles) {
    List<Sale> sales = new ArrayList<>();
    for (Article article : articles) {
      long soldCount = article.sellItem(customerId);
      sales.add(new Sale(Tenure.getRef(article), article.getMerchantId(), soldCount));
      salesByCount.remove(formatKey(soldCount - 1, article));
      salesByCount.put(formatKey(soldCount, article), sales.getLast());
    }
    List<Merchant.Bill> bills = new ArrayList<>();
    sales.stream()
        .collect(Collectors.groupingBy(Sale::merchantId, Collectors.summingLong(Sale::soldCount)))
        .forEach((merchantId, amount) ->
            bills.add(Objects.requireNonNull(merchants.get(merchantId)).issueBill(amount)));
    return new Receipt(bills.getFirst().merchantId() + "-" + bills.getFirst().number(), bills);
  }

  private static String formatKey(long soldCount, Article article) {
    return String.format(Locale.ROOT, "%08d/%s", soldCount, article.getId());
  }
}
