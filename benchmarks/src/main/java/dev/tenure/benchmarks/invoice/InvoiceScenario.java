package dev.tenure.benchmarks.invoice;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;

import dev.tenure.Ref;
import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.benchmarks.scenario.Scenario;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Every event issues the next invoice of one seller, with or without library calls. */
public final class InvoiceScenario implements Scenario {
  private static final int MAX_LINE_COUNT = 5;

  private final Ref<Seller> seller;
  private final boolean usesLibrary;
  private final long seed;

  public InvoiceScenario(LoadOptions load, boolean usesLibrary) {
    this.seller = Ref.of(Seller.class, usesLibrary ? "library-seller" : "primitive-seller");
    this.usesLibrary = usesLibrary;
    this.seed = load.seed;
  }

  @Override
  public void loadData(TenureClient client) {
    BulkEvents.runEvent(client, () -> client.submitCreate(Seller::new, seller.getId()));
  }

  @Override
  public String getOperationName(int index) {
    return "invoice";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    return usesLibrary
        ? client.submit(seller, Seller::issueWithLibrary, sampleLines(index))
        : client.submit(seller, Seller::issueWithPrimitives, sampleLines(index));
  }

  @Override
  public void checkResults(TenureClient client, History history) {
    history.requireNoRejection();
    History.requireSequence(history.commits(), InvoiceScenario::parseNumber);
    long expectedRevenueCents = 0;
    for (History.Answer commit : history.commits()) {
      long grossCents = Seller.computeGrossCents(sampleLines(commit.index()));
      requireEqual(
          "the invoice of request " + commit.index(),
          Seller.describeInvoice(parseNumber(commit), grossCents),
          commit.getValue(String.class));
      expectedRevenueCents += grossCents;
    }
    requireEqual(
        "the revenue in cents",
        expectedRevenueCents,
        BulkEvents.runEvent(client, () -> client.submit(seller, Seller::getRevenueCents)));
  }

  private static long parseNumber(History.Answer commit) {
    String invoice = commit.getValue(String.class);
    return Long.parseLong(invoice.substring(0, invoice.indexOf(' ')));
  }

  private List<Seller.Line> sampleLines(int index) {
    RandomGenerator random = Scenario.createRandom(seed, index);
    List<Seller.Line> lines = new ArrayList<>();
    for (int count = 1 + random.nextInt(MAX_LINE_COUNT); count > 0; count--) {
      lines.add(new Seller.Line(1 + random.nextInt(10), 1 + random.nextInt(20_000)));
    }
    return lines;
  }
}
