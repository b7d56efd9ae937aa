package dev.tenure.server.warmup;

import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.server.warmup.application.Article;
import dev.tenure.server.warmup.application.Company;
import dev.tenure.server.warmup.application.Customer;
import dev.tenure.server.warmup.application.Exchange;
import dev.tenure.server.warmup.application.Merchant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Requests whose code uses streams, formatting, decimals and timers. Each round has new merchants,
 * whose exact counters are contended on several shards, and so are moved.
 */
final class SalesWorkload {
  private static final Ref<Exchange> EXCHANGE = Ref.of(Exchange.class, "exchange");
  private static final int MERCHANTS_PER_ROUND = 4;
  private static final int ARTICLES_PER_MERCHANT = 3;

  private final TenureClient client;
  private final RandomGenerator random;
  private int merchantCount;

  SalesWorkload(TenureClient client, RandomGenerator random) {
    this.client = client;
    this.random = random;
    client.create(Exchange::new, EXCHANGE.getId());
    client.call(Workload.COMPANY, Company::addExchange, asContext(EXCHANGE));
  }

  void startRound() {
    for (int count = 0; count < MERCHANTS_PER_ROUND; count++) {
      int merchantIndex = merchantCount++;
      List<String> articleIds =
          IntStream.range(0, ARTICLES_PER_MERCHANT)
              .mapToObj(index -> getArticle(merchantIndex, index).getId())
              .toList();
      Ref<Merchant> merchant = getMerchant(merchantIndex);
      client.create(Merchant::new, merchant.getId(), articleIds);
      client.call(EXCHANGE, Exchange::addMerchant, asContext(merchant));
    }
  }

  CompletableFuture<? extends Outcome<?>> submitEvent(Ref<Customer> customer) {
    return switch (random.nextInt(16)) {
      case 0 -> client.submit(getMerchant(chooseMerchantIndex()), Merchant::describeArticles);
      case 1, 2 -> client.submit(EXCHANGE, Exchange::listBestSellers, 8);
      case 3, 4 ->
          client.submit(chooseArticle(), Article::holdItem, customer.getId(), Article.Region.SOUTH);
      case 5, 6, 7, 8, 9 -> client.submit(chooseArticle(), Article::describeArticle);
      default ->
          client.submit(
              Workload.COMPANY,
              Company::sellArticles,
              asContext(customer),
              IntStream.rangeClosed(0, random.nextInt(2))
                  .mapToObj(_ -> asContext(chooseArticle()))
                  .toList());
    };
  }

  private int chooseMerchantIndex() {
    return merchantCount - 1 - random.nextInt(MERCHANTS_PER_ROUND);
  }

  private Ref<Article> chooseArticle() {
    return getArticle(chooseMerchantIndex(), random.nextInt(ARTICLES_PER_MERCHANT));
  }

  private static Ref<Merchant> getMerchant(int index) {
    return Ref.of(Merchant.class, "m" + index);
  }

  private static Ref<Article> getArticle(int merchantIndex, int index) {
    return Ref.of(Article.class, "a" + merchantIndex + "-" + index);
  }
}
