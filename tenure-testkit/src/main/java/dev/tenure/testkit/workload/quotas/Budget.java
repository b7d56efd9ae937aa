package dev.tenure.testkit.workload.quotas;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Uses a few bounded counters in every way that a counter can be used, from many callers. */
@Context
public class Budget {
  /** Makes an audit use more units than the smallest read that gets a gate. */
  private static final int PROBE_COUNT = 1_024;

  @Id final String id;
  private final List<Quota> quotas = new ArrayList<>();
  private final List<Caller> callers = new ArrayList<>();
  private final Map<Integer, String> probedEntries = new HashMap<>();
  private int createdCount;

  /** A copy of a quota's fields. */
  public record QuotaState(int used, int limit) {}

  /** A copy of all quotas, and of each caller's balance. */
  public record State(List<QuotaState> quotas, List<Long> balances) {}

  /** A counter from 0 to a limit that can change. */
  @Context
  public static class Quota {
    @Id final String id;
    private int used;
    private int limit;

    Quota(String id, QuotaState state) {
      this.id = id;
      this.used = state.used();
      this.limit = state.limit();
    }

    public int getUsed() {
      return used;
    }

    void addUsed(int amount) {
      if (amount > 0 ? used > limit - amount : used < -amount) {
        throw new ArithmeticException("used would not be from 0 to limit");
      }
      used += amount;
    }
  }

  /** The routing context of its events. Its balance is the sum of what it has added. */
  @Context
  public static class Caller {
    @Id final String id;
    private long balance;

    Caller(String id) {
      this.id = id;
    }
  }

  public Budget(String id, List<QuotaState> initialQuotas, int callerCount) {
    this.id = id;
    initialQuotas.forEach(state -> quotas.add(createQuota(state)));
    for (int index = 0; index < callerCount; index++) {
      callers.add(new Caller("caller" + index));
    }
  }

  public void addAmount(Caller caller, int index, int amount) {
    quotas.get(index).addUsed(amount);
    caller.balance += amount;
  }

  /** Has no net delta if the indexes are equal. */
  public void swapAmount(Caller caller, int fromIndex, int toIndex, int amount) {
    quotas.get(fromIndex).addUsed(-amount);
    quotas.get(toIndex).addUsed(amount);
  }

  public void addWithoutCheck(Caller caller, int index, int amount) {
    quotas.get(index).used += amount;
    caller.balance += amount;
  }

  /** Adds 1, and reads the counter exactly. */
  public int takeTicket(Caller caller, int index) {
    addAmount(caller, index, 1);
    return quotas.get(index).used;
  }

  public boolean isBelow(Caller caller, int index, int bound) {
    return quotas.get(index).used < bound;
  }

  public int readUsed(Caller caller, int index) {
    return quotas.get(index).used;
  }

  /** Assigns the counter without reading it. */
  public void setUsed(Caller caller, int index, int used) {
    quotas.get(index).used = used;
  }

  public void setLimit(Caller caller, int index, int limit) {
    quotas.get(index).limit = limit;
  }

  /** Deletes a quota, and puts a new one with {@code state} at its index. */
  public void replaceQuota(Caller caller, int index, QuotaState state) {
    Tenure.deleteContext(quotas.set(index, createQuota(state)));
  }

  /** Reads the whole state, behind gates if {@code isLarge}. */
  public State readState(Caller caller, boolean isLarge) {
    for (int key = 0; isLarge && key < PROBE_COUNT; key++) {
      if (probedEntries.containsKey(key)) {
        throw new IllegalStateException("entry " + key + " exists");
      }
    }
    List<QuotaState> quotaStates = new ArrayList<>();
    quotas.forEach(quota -> quotaStates.add(new QuotaState(quota.used, quota.limit)));
    List<Long> balances = new ArrayList<>();
    callers.forEach(each -> balances.add(each.balance));
    return new State(quotaStates, balances);
  }

  private Quota createQuota(QuotaState state) {
    return new Quota("quota" + createdCount++, state);
  }
}
