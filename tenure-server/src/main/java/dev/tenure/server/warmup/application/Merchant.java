package dev.tenure.server.warmup.application;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An owner that numbers its bills, so that its concurrent sales conflict. */
@Context
public class Merchant {
  /** A stored value with a time and a decimal. */
  public record Bill(String merchantId, long number, BigDecimal tax, Instant time) {}

  @Id private final String id;
  private final List<Article> articles = new ArrayList<>();
  private final NavigableMap<Long, Bill> bills = new TreeMap<>();
  private final BigDecimal taxRate = new BigDecimal("0.19");
  private long billCount;

  public Merchant(String id, List<String> articleIds) {
    this.id = id;
    articleIds.forEach(articleId -> articles.add(new Article(articleId, id)));
  }

  public List<Article.Description> describeArticles() {
    return articles.stream().map(Article::describeArticle).toList();
  }

  String getId() {
    return id;
  }

  Bill issueBill(long amount) {
    BigDecimal tax = BigDecimal.valueOf(amount).multiply(taxRate).setScale(0, RoundingMode.HALF_UP);
    Bill bill = new Bill(id, ++billCount, tax, Tenure.getTime());
    bills.put(bill.number(), bill);
    return bill;
  }
}
