package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.TokenList;
import dev.tenure.core.transaction.Transaction;
import java.time.Duration;
import java.util.List;

/**
 * The system event that revokes {@code callers} on its coordinator's shard, and returns that {@link
 * TokenList}. It needs no other shard, and cluster version 9.
 *
 * @param recipientShard the shard to which a follow-up then passes all revocations, or {@link
 *     #NO_RECIPIENT}
 */
public record LocalRevocation(List<Caller> callers, int recipientShard) implements Message {
  public static final int NO_RECIPIENT = -1;

  public static LocalRevocation readFrom(ByteReader reader) {
    return new LocalRevocation(reader.readList(Caller::readFrom), reader.readInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(callers, Caller::writeTo).writeInt(recipientShard);
  }

  byte[] applyRevocation(Transaction transaction, Outbox outbox) {
    int shard = transaction.getView().getCoordinatorShard();
    if (recipientShard != NO_RECIPIENT) {
      outbox.scheduleEvent(
          Duration.ZERO, SystemEvents.createRevocationTransfer(shard, recipientShard));
    }
    return TokenEdit.updateTokens(transaction, shard, list -> list.revokeCallers(callers)).encode();
  }

  /** Runs the follow-up. It reads the current list, so it undoes no later reinstatement. */
  static byte[] transferRevocations(ByteReader arguments, Transaction transaction) {
    List<Caller> revoked = TokenEdit.readTokens(transaction, arguments.readInt()).revoked();
    TokenEdit.updateTokens(transaction, arguments.readInt(), list -> list.revokeCallers(revoked));
    return new byte[0];
  }
}
