package dev.tenure.benchmarks.bank;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;
import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.Ref;
import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.postgres.SqlCall;
import dev.tenure.benchmarks.postgres.SqlSession;
import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.benchmarks.scenario.History;
import dev.tenure.benchmarks.scenario.Scenario;
import dev.tenure.benchmarks.scenario.SqlScenario;
import dev.tenure.benchmarks.scenario.ViolationException;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Transfers between two distinct accounts, both drawn from a Zipf distribution. */
public final class BankScenario implements SqlScenario {
  private static final Ref<Bank> BANK = Ref.of(Bank.class, "bank");
  private static final double ZIPF_EXPONENT = 0.99;
  private static final long INITIAL_CENTS = 100_000;
  private static final long MAX_TRANSFER_CENTS = 10_000;
  private static final int ADOPTION_BATCH_SIZE = 100;

  private record Transfer(int payer, int payee, long cents) {}

  private final int accountCount;
  private final double[] cumulativeWeights;
  private final long seed;

  public BankScenario(LoadOptions load) {
    accountCount = load.scaleCount(100_000, 100);
    seed = load.seed;
    cumulativeWeights =
        IntStream.rangeClosed(1, accountCount)
            .mapToDouble(rank -> Math.pow(rank, -ZIPF_EXPONENT))
            .toArray();
    for (int account = 1; account < accountCount; account++) {
      cumulativeWeights[account] += cumulativeWeights[account - 1];
    }
  }

  @Override
  public void loadData(TenureClient client) {
    BulkEvents.runEvent(client, () -> client.submitCreate(Bank::new, BANK.getId()));
    BulkEvents.runEvents(
        client,
        BulkEvents.SMALL_EVENT_WINDOW,
        streamAccounts(),
        account -> client.submitCreate(Account::new, account.getId(), INITIAL_CENTS));
    BulkEvents.runEvents(
        client,
        BulkEvents.LARGE_EVENT_WINDOW,
        streamAccounts()
            .map(TenureClient::asContext)
            .gather(Gatherers.windowFixed(ADOPTION_BATCH_SIZE)),
        accounts -> client.submit(BANK, Bank::adoptAccounts, accounts));
  }

  @Override
  public void loadTables(SqlSession session) throws IOException, SQLException {
    session.executeScript(BankScenario.class, "schema.sql");
    session.execute("CALL create_accounts(" + accountCount + ", " + INITIAL_CENTS + ")");
  }

  @Override
  public String getOperationName(int index) {
    return "transfer";
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitEvent(TenureClient client, int index) {
    Transfer transfer = sampleTransfer(index);
    return client.submit(
        BANK,
        Bank::transferCents,
        asContext(getAccountRef(transfer.payer())),
        asContext(getAccountRef(transfer.payee())),
        transfer.cents());
  }

  @Override
  public SqlCall createCall(int index) {
    Transfer transfer = sampleTransfer(index);
    return new SqlCall(
        "SELECT transfer_cents(?, ?, ?)",
        List.of(transfer.payer(), transfer.payee(), transfer.cents()),
        row -> row.getString(1));
  }

  @Override
  public void checkResults(TenureClient client, History history) {
    checkBalances(
        BulkEvents.runEvents(
            client,
            BulkEvents.SMALL_EVENT_WINDOW,
            streamAccounts(),
            account -> client.submit(account, Account::getBalanceCents)),
        history);
  }

  @Override
  public void checkTables(SqlSession session, History history) throws SQLException {
    checkBalances(
        session.queryRows("SELECT balance_cents FROM accounts ORDER BY id", row -> row.getLong(1)),
        history);
  }

  private void checkBalances(List<Long> balances, History history) {
    for (History.Answer rejection : history.rejections()) {
      requireEqual(
          "the reason of request " + rejection.index(),
          InsufficientFundsException.class.getSimpleName(),
          rejection.getValue(String.class));
    }
    long[] changes = new long[accountCount];
    for (History.Answer commit : history.commits()) {
      Transfer transfer = sampleTransfer(commit.index());
      changes[transfer.payer()] -= transfer.cents();
      changes[transfer.payee()] += transfer.cents();
    }
    for (int account = 0; account < accountCount; account++) {
      requireEqual(
          "the balance of account " + account,
          INITIAL_CENTS + changes[account],
          balances.get(account));
      if (balances.get(account) < 0) {
        throw new ViolationException(
            "account " + account + " is overdrawn: " + balances.get(account));
      }
    }
  }

  private Transfer sampleTransfer(int index) {
    RandomGenerator random = Scenario.createRandom(seed, index);
    int payer;
    int payee;
    // Both are drawn again, so that every account pays as often as it is paid.
    do {
      payer = sampleAccount(random);
      payee = sampleAccount(random);
    } while (payer == payee);
    return new Transfer(payer, payee, 1 + random.nextLong(MAX_TRANSFER_CENTS));
  }

  private int sampleAccount(RandomGenerator random) {
    int position =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[accountCount - 1]));
    return position < 0 ? -position - 1 : position;
  }

  private Stream<Ref<Account>> streamAccounts() {
    return BulkEvents.streamIndexes(accountCount).map(BankScenario::getAccountRef);
  }

  private static Ref<Account> getAccountRef(int account) {
    return Ref.of(Account.class, Integer.toString(account));
  }
}
