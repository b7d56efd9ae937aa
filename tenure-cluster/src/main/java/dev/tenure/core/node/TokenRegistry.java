package dev.tenure.core.node;

import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.execution.TokenEdit;
import dev.tenure.core.request.Caller;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An administrator's access to the stored callers. See {@link TokenEdit}. */
public final class TokenRegistry {
  public static final String COMMAND = "edit-tokens";
  public static final int COORDINATOR_SHARD = 0;

  private static final TokenEdit NO_EDIT = new TokenEdit(List.of(), List.of());

  private final Function<Message, CompletableFuture<AdminResult>> sender;

  /** {@code sender} runs {@link #COMMAND} on the leader of {@link #COORDINATOR_SHARD}. */
  public TokenRegistry(Function<Message, CompletableFuture<AdminResult>> sender) {
    this.sender = sender;
  }

  static void registerCommand(AdminRegistry registry, NodeServices services) {
    services.registerSystemEvent(
        registry,
        COMMAND,
        arguments -> SystemEvents.encodeTokenEdit(TokenEdit.readFrom(arguments)));
  }

  /** The future fails with an {@link IOException} if a shard is unavailable. */
  public CompletableFuture<List<Caller>> listCallers() {
    return sendEdit(NO_EDIT, "cannot read the tokens");
  }

  /** Completes with all callers, once the leader of every shard checks requests by them. */
  public CompletableFuture<List<Caller>> editCallers(List<Caller> added, List<Caller> removed) {
    // A shard applies the edit after its acknowledgment, and before it grants the listing.
    return sendEdit(new TokenEdit(added, removed), "the change of the tokens was not confirmed")
        .thenCompose(
            _ -> sendEdit(NO_EDIT, "the tokens were changed, but a shard may not use them yet"));
  }

  private CompletableFuture<List<Caller>> sendEdit(TokenEdit edit, String failureSummary) {
    return sender
        .apply(writer -> edit.writeTo(writer.writeInt(COORDINATOR_SHARD)))
        .thenCompose(result ->
            result.isSuccess()
                ? CompletableFuture.completedFuture(
                    new ByteReader(result.body()).readList(Caller::readFrom))
                : CompletableFuture.failedFuture(
                    new IOException(failureSummary + ": " + result.getText())));
  }
}
