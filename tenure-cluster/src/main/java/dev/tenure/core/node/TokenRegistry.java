package dev.tenure.core.node;

import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.LocalRevocation;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.execution.TokenEdit;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.TokenList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An administrator's access to the tokens. See {@link TokenEdit} and {@link LocalRevocation}. */
public final class TokenRegistry {
  private static final String EDIT_COMMAND = "edit-tokens";
  private static final String LOCAL_COMMAND = "revoke-tokens";
  private static final int COORDINATOR_SHARD = 0;

  /** How many shards pass a revocation to each unavailable one, in case one of them fails too. */
  private static final int SENDER_COUNT = 3;

  private static final TokenEdit NO_EDIT = new TokenEdit(List.of(), List.of());

  /** Runs an admin command on the leader of a shard. */
  @FunctionalInterface
  public interface Sender {
    CompletableFuture<AdminResult> sendCommand(int shard, String command, Message arguments);
  }

  /** The tokens that any available shard admits. */
  public record Listing(List<Caller> validCallers, List<Integer> unavailableShards) {}

  private final Sender sender;
  private final List<Integer> shards;
  private final boolean hasLocalCommand;

  public TokenRegistry(Sender sender, ClusterMap map) {
    this.sender = sender;
    this.shards = IntStream.range(0, map.getShardCount()).boxed().toList();
    this.hasLocalCommand = map.activeVersion() >= ClusterVersion.VERSION_9;
  }

  static void registerCommand(AdminRegistry registry, NodeServices services) {
    services.registerSystemEvent(
        registry,
        EDIT_COMMAND,
        arguments -> SystemEvents.encodeTokenEdit(TokenEdit.readFrom(arguments)));
    services.registerSystemEvent(
        registry,
        LOCAL_COMMAND,
        arguments -> SystemEvents.encodeLocalRevocation(LocalRevocation.readFrom(arguments)));
  }

  /** The future fails with an {@link IOException} if a shard is unavailable. */
  public CompletableFuture<List<Caller>> listCallers() {
    return sendEdit(NO_EDIT, "cannot read the tokens");
  }

  /** Changes nothing. From cluster version 9, it needs only one shard. */
  public CompletableFuture<Listing> listValidCallers() {
    if (!hasLocalCommand) {
      return listCallers()
          .thenApply(stored -> {
            List<Caller> callers = new ArrayList<>(stored);
            if (!callers.remove(Caller.SHARED)) {
              callers.addFirst(Caller.SHARED);
            }
            return new Listing(callers, List.of());
          });
    }
    return revokeLocally(shards, new LocalRevocation(List.of(), LocalRevocation.NO_RECIPIENT))
        .thenApply(lists ->
            new Listing(
                lists.values().stream()
                    .flatMap(list -> list.listValidCallers().stream())
                    .distinct()
                    .toList(),
                listMissingShards(lists)));
  }

  /** Completes with all callers, once the leader of every shard checks requests by them. */
  public CompletableFuture<List<Caller>> editCallers(List<Caller> added, List<Caller> removed) {
    // A shard applies the edit after its acknowledgment, and before it grants the listing.
    return sendEdit(new TokenEdit(added, removed), "the change of the tokens was not confirmed")
        .thenCompose(
            _ -> sendEdit(NO_EDIT, "the tokens were changed, but a shard may not use them yet"));
  }

  /**
   * Revokes {@code callers} on each available shard, and completes with the other shards. Those get
   * the revocation from a follow-up once they answer. Before cluster version 9, it needs them all.
   */
  public CompletableFuture<List<Integer>> revokeCallers(List<Caller> callers) {
    if (!hasLocalCommand) {
      return revokeEverywhere(callers);
    }
    return revokeLocally(shards, new LocalRevocation(callers, LocalRevocation.NO_RECIPIENT))
        .thenCompose(lists -> {
          List<Integer> missingShards = listMissingShards(lists);
          if (missingShards.isEmpty()) {
            // Only an edit includes a shard that is being added.
            return revokeEverywhere(callers);
          }
          List<Integer> senders = lists.keySet().stream().limit(SENDER_COUNT).toList();
          return CompletableFuture.allOf(
                  missingShards.stream()
                      .map(shard -> revokeLocally(senders, new LocalRevocation(callers, shard)))
                      .toArray(CompletableFuture[]::new))
              .thenApply(_ -> missingShards);
        });
  }

  private CompletableFuture<List<Integer>> revokeEverywhere(List<Caller> callers) {
    return editCallers(
            callers.stream().filter(Caller.SHARED::equals).toList(),
            callers.stream().filter(caller -> !caller.equals(Caller.SHARED)).toList())
        .thenApply(_ -> List.of());
  }

  private List<Integer> listMissingShards(SortedMap<Integer, TokenList> listsByShard) {
    return shards.stream().filter(shard -> !listsByShard.containsKey(shard)).toList();
  }

  /** Completes with the lists of those {@code targets} that have answered, and fails for none. */
  private CompletableFuture<SortedMap<Integer, TokenList>> revokeLocally(
      List<Integer> targets, LocalRevocation revocation) {
    List<CompletableFuture<AdminResult>> results =
        targets.stream().map(shard -> sendCommand(shard, LOCAL_COMMAND, revocation)).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))
        .thenCompose(_ -> {
          SortedMap<Integer, TokenList> lists = new TreeMap<>();
          for (int index = 0; index < targets.size(); index++) {
            AdminResult result = results.get(index).join();
            if (result.isSuccess()) {
              lists.put(targets.get(index), TokenList.readFrom(new ByteReader(result.body())));
            }
          }
          return lists.isEmpty()
              ? createFailure("no shard has answered", results.getFirst().join())
              : CompletableFuture.completedFuture(lists);
        });
  }

  private CompletableFuture<List<Caller>> sendEdit(TokenEdit edit, String failureSummary) {
    return sendCommand(COORDINATOR_SHARD, EDIT_COMMAND, edit)
        .thenCompose(result ->
            result.isSuccess()
                ? CompletableFuture.completedFuture(
                    new ByteReader(result.body()).readList(Caller::readFrom))
                : createFailure(failureSummary, result));
  }

  private CompletableFuture<AdminResult> sendCommand(int shard, String command, Message event) {
    return sender.sendCommand(shard, command, writer -> event.writeTo(writer.writeInt(shard)));
  }

  private static <T> CompletableFuture<T> createFailure(String summary, AdminResult result) {
    return CompletableFuture.failedFuture(new IOException(summary + ": " + result.getText()));
  }
}
