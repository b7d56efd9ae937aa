package dev.tenure.check.history;

import dev.tenure.check.application.Register;
import dev.tenure.check.application.Result;
import dev.tenure.check.application.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A commit, a rejection or a snapshot, each of which needs a position in the serial order.
 *
 * @param token the value written; 0 for a snapshot
 * @param reads the value of each register before the transaction, the written ones included
 */
record Transaction(
    String name,
    long token,
    Interval interval,
    int version,
    Map<Register, Long> reads,
    List<Register> writes) {
  static List<Transaction> extractAll(History history) {
    List<Transaction> transactions = new ArrayList<>();
    for (Request request : history.requests()) {
      if (!request.isKeyReused()) {
        request.findResult().ifPresent(result -> transactions.add(convertRequest(request, result)));
      }
    }
    for (Snapshot snapshot : history.snapshots()) {
      transactions.add(
          new Transaction(
              snapshot.name(),
              0,
              snapshot.interval(),
              snapshot.version(),
              snapshot.tokens(),
              List.of()));
    }
    return transactions;
  }

  private static Transaction convertRequest(Request request, Result result) {
    boolean isCommitted = request.hasStatus(Answer.Status.COMMITTED);
    Map<Register, Long> reads = new LinkedHashMap<>();
    List<Register> writes = new ArrayList<>();
    List<Step> steps = request.command().steps();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      reads.put(step.register(), result.tokens().get(index));
      if (isCommitted && step.isWrite()) {
        writes.add(step.register());
      }
    }
    long token = request.command().token();
    return new Transaction(
        "token " + token, token, request.computeInterval(), result.version(), reads, writes);
  }

  @Override
  public String toString() {
    return name + " (" + interval + ", version " + version + ")";
  }
}
