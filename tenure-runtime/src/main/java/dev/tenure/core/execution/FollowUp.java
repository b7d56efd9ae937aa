package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.Members;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The value of an outbox unit. Format 1 stores the invocation alone.
 *
 * @param isTimer whether the deletion of its target ends it without a dead letter
 * @param recipients its target and context arguments, apart from those that did not exist when it
 *     was sent
 */
public record FollowUp(Invocation invocation, boolean isTimer, List<Recipient> recipients) {
  /** No invocation starts with this byte. */
  private static final int RECIPIENTS_MARKER = 0x80;

  /**
   * A context that the sender addressed.
   *
   * @param incarnation null if the follow-up was stored in format 1, or in formats 2 to 4 while the
   *     context's shard was silent
   */
  public record Recipient(ContextKey context, @Nullable Long incarnation) {
    private static Recipient readFrom(ByteReader reader) {
      ContextKey context = ContextKey.readFrom(reader);
      boolean hasIncarnation = reader.readBoolean();
      long incarnation = reader.readLong();
      return new Recipient(context, hasIncarnation ? incarnation : null);
    }

    private void writeTo(ByteWriter writer) {
      context.writeTo(writer);
      writer.writeBoolean(incarnation != null).writeLong(incarnation != null ? incarnation : 0);
    }
  }

  /** Returns the target and the context arguments of {@code invocation}, if it is a call. */
  static Set<ContextKey> findAddressedContexts(Invocation invocation) {
    Set<ContextKey> contexts = new LinkedHashSet<>();
    if (invocation.kind() == Invocation.Kind.CALL) {
      contexts.add(invocation.target());
      Members.findMembers(invocation.arguments(), contexts::add);
    }
    return contexts;
  }

  public static FollowUp decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    if (reader.readByte() != RECIPIENTS_MARKER) {
      Invocation invocation = Invocation.decode(value);
      List<Recipient> recipients =
          findAddressedContexts(invocation).stream()
              .map(context -> new Recipient(context, null))
              .toList();
      return new FollowUp(invocation, false, recipients);
    }
    return new FollowUp(
        Invocation.decode(reader.readBytes()),
        reader.readBoolean(),
        reader.readList(Recipient::readFrom));
  }

  /**
   * Returns this follow-up as an operator retries it. A recipient without an incarnation becomes
   * whichever context has its id.
   */
  FollowUp createRetry() {
    return new FollowUp(
        invocation,
        false,
        recipients.stream().filter(recipient -> recipient.incarnation() != null).toList());
  }

  byte[] encode() {
    return new ByteWriter()
        .writeByte(RECIPIENTS_MARKER)
        .writeBytes(invocation.encode())
        .writeBoolean(isTimer)
        .writeList(recipients, Recipient::writeTo)
        .toByteArray();
  }
}
