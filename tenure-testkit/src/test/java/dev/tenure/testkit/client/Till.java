package dev.tenure.testkit.client;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/** The application of the tests of outcomes and storage limits. */
@Context
public class Till {
  public record Price(long cents) {
    public static final Price FREE = new Price(0);
  }

  @Id final String id;
  private final Deque<byte[]> receipts = new ArrayDeque<>();
  private final List<Till> branches = new ArrayList<>();
  private long balance;

  public Till(String id) {
    this.id = id;
  }

  public long deposit(long amount) {
    return balance += amount;
  }

  public long depositItems(Price price, Object items) {
    return deposit(price.cents() + ((Collection<?>) items).size());
  }

  public long depositInOrder(List<SequencedMap<String, Long>> amounts, SequencedSet<String> tags) {
    return deposit(amounts.getFirst().firstEntry().getValue() + tags.getFirst().length());
  }

  public long depositAll(Set<Long> amounts) {
    return deposit(amounts.stream().mapToLong(Long::longValue).sum());
  }

  public long withdraw(long amount) {
    return balance -= amount;
  }

  public long withdrawWithoutOverdraft(long amount) {
    if (amount > balance) {
      throw new IllegalStateException("amount " + amount + " exceeds balance " + balance);
    }
    return withdraw(amount);
  }

  public long getBalance() {
    return balance;
  }

  public byte[] printReport(int byteCount) {
    return new byte[byteCount];
  }

  public byte[] depositWithReport(int byteCount) {
    balance++;
    return new byte[byteCount];
  }

  /** {@code routingContext} only selects the event's coordinator. */
  public void addReceipts(Till routingContext, int receiptCount) {
    for (int index = 0; index < receiptCount; index++) {
      receipts.add(new byte[1_000]);
    }
  }

  public void deleteLastBranch() {
    Tenure.deleteContext(branches.removeLast());
  }

  public void addBranch(Till branch) {
    branches.add(branch);
  }

  public long countReceiptBytes(int branchCount) {
    long byteCount = 0;
    for (Till till : branches.subList(0, branchCount)) {
      for (byte[] receipt : till.receipts) {
        byteCount += receipt.length;
      }
    }
    return byteCount;
  }

  public void clearReceipts() {
    receipts.clear();
  }
}
