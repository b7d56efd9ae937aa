package dev.tenure.check.history;

import dev.tenure.check.application.Register;
import dev.tenure.check.history.Violation.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The order of each register's values. A write returns the value that it replaces, so the committed
 * writes must form one chain from 0, and every read must return a value of that chain.
 */
final class VersionOrder {
  private record Value(Register register, long token) {}

  private final Map<Value, Transaction> writers = new HashMap<>();
  private final Map<Value, Transaction> overwriters = new HashMap<>();

  VersionOrder(History history, List<Transaction> transactions, List<Violation> violations) {
    for (Transaction transaction : transactions) {
      for (Register register : transaction.writes()) {
        writers.put(new Value(register, transaction.token()), transaction);
        long previousToken = transaction.reads().getOrDefault(register, 0L);
        if (previousToken == transaction.token()) {
          violations.add(
              new Violation(
                  Promise.EXACTLY_ONCE, transaction + " overwrote itself in " + register));
          continue;
        }
        Transaction rival = overwriters.put(new Value(register, previousToken), transaction);
        if (rival != null) {
          violations.add(
              new Violation(
                  Promise.DURABILITY,
                  "%s and %s both overwrote token %d in %s"
                      .formatted(rival, transaction, previousToken, register)));
        }
      }
    }
    checkReads(history, transactions, violations);
  }

  @Nullable Transaction findWriter(Register register, long token) {
    return writers.get(new Value(register, token));
  }

  @Nullable Transaction findOverwriter(Register register, long token) {
    return overwriters.get(new Value(register, token));
  }

  /** Returns the tokens of the writes that led to {@code state}. */
  Set<Long> collectIncludedTokens(Map<Register, Long> state) {
    Set<Long> tokens = new HashSet<>();
    state.forEach((register, lastToken) -> tokens.addAll(listWrittenTokens(register, lastToken)));
    return tokens;
  }

  /** Returns the values of {@code register} up to {@code lastToken}, the oldest first. */
  List<Long> listWrittenTokens(Register register, long lastToken) {
    Set<Long> tokens = new LinkedHashSet<>();
    Transaction writer = findWriter(register, lastToken);
    while (writer != null && tokens.add(writer.token())) {
      writer = findWriter(register, writer.reads().getOrDefault(register, 0L));
    }
    return List.copyOf(tokens).reversed();
  }

  private void checkReads(
      History history, List<Transaction> transactions, List<Violation> violations) {
    Map<Long, Request> requests = new HashMap<>();
    history.requests().forEach(request -> requests.put(request.command().token(), request));
    for (Transaction reader : transactions) {
      reader
          .reads()
          .forEach((register, token) -> {
            if (token != 0 && findWriter(register, token) == null) {
              violations.add(
                  new Violation(
                      Promise.NO_EFFECT_WITHOUT_COMMIT,
                      "%s read token %d in %s, which no commit wrote: %s"
                          .formatted(reader, token, register, requests.get(token))));
            }
          });
    }
  }
}
