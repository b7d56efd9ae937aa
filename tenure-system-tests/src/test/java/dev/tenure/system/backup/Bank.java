package dev.tenure.system.backup;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An application whose state shows whether a set of events is atomic and causally closed. */
@Context
public class Bank {
  @Id private final String id;
  private final Set<Account> accounts = new HashSet<>();

  /** The balance of an account, and the ids of its transfers and receipts in commit order. */
  public record Statement(long balance, List<Integer> transfers, List<Integer> receipts) {}

  /** One side of a transfer. */
  @Context
  public static class Account {
    @Id private final String id;
    private final List<Integer> transfers = new ArrayList<>();
    private final List<Integer> receipts = new ArrayList<>();
    private long balance;

    public Account(String id) {
      this.id = id;
    }

    public void recordTransfer(int transferId, long amount) {
      transfers.add(transferId);
      balance += amount;
    }

    public void sendReceipt(Ref<Account> recipient, int transferId) {
      Tenure.scheduleEvent(Duration.ofMillis(100), recipient, Account::recordReceipt, transferId);
    }

    public void recordReceipt(int transferId) {
      receipts.add(transferId);
    }

    public Statement getStatement() {
      return new Statement(balance, List.copyOf(transfers), List.copyOf(receipts));
    }

    public String getId() {
      return id;
    }
  }

  public Bank(String id, int accountCount) {
    this.id = id;
    for (int index = 0; index < accountCount; index++) {
      accounts.add(new Account("account" + index));
    }
  }

  public String getId() {
    return id;
  }

  public void transferMoney(Account source, Account destination, int transferId) {
    source.recordTransfer(transferId, -transferId);
    destination.recordTransfer(transferId, transferId);
    source.sendReceipt(Tenure.getRef(destination), transferId);
  }
}
