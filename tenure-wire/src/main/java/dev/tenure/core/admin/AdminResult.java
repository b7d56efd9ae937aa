package dev.tenure.core.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.request.Reply;
import dev.tenure.core.value.ExceptionCodec;
import java.io.IOException;

/**
 * The answer to an administrative command.
 *
 * @param body the command's own encoding if it succeeded, else the reason in UTF-8
 */
public record AdminResult(Status status, byte[] body) {
  private static final Status[] STATUSES = Status.values();

  /** What became of the command. The wire format depends on the order of the constants. */
  public enum Status {
    SUCCEEDED,
    FAILED,
    /** The node does not lead the shard that the command needs. Send it to the leader. */
    NOT_LEADER,
    /** No answer arrived in time, so the command may or may not have run. */
    TIMED_OUT
  }

  public static AdminResult ofSuccess(byte[] body) {
    return new AdminResult(Status.SUCCEEDED, body);
  }

  public static AdminResult ofSuccess(String text) {
    return ofSuccess(text.getBytes(UTF_8));
  }

  public static AdminResult ofSuccess(Message body) {
    return ofSuccess(body.encode());
  }

  public static AdminResult ofFailure(String reason) {
    return new AdminResult(Status.FAILED, reason.getBytes(UTF_8));
  }

  public static AdminResult ofNotLeader() {
    return ofNotLeader("the node does not lead the shard");
  }

  static AdminResult ofNotLeader(String reason) {
    return new AdminResult(Status.NOT_LEADER, reason.getBytes(UTF_8));
  }

  /** Returns the result of a command that ran an idempotent system event. */
  public static AdminResult ofReply(Reply reply) {
    return switch (reply.status()) {
      case COMMITTED -> ofSuccess(reply.body());
      case REJECTED ->
          ofFailure(String.valueOf(ExceptionCodec.readSummary(reply.body()).message()));
      case REFUSED -> ofFailure(Refusal.decode(reply.body()).reason());
      case NOT_LEADER, EXPIRED, READY, KEY_MISMATCH, NO_OUTCOME, RESULT_FOLLOWS, NEXT_TRY ->
          ofNotLeader();
    };
  }

  static AdminResult ofTimeout(String reason) {
    return new AdminResult(Status.TIMED_OUT, reason.getBytes(UTF_8));
  }

  static AdminResult readFrom(ByteReader reader) {
    return new AdminResult(reader.readEnum(STATUSES), reader.readBytes());
  }

  void writeTo(ByteWriter writer) {
    writer.writeEnum(status).writeBytes(body);
  }

  public boolean isSuccess() {
    return status == Status.SUCCEEDED;
  }

  /** Returns the body of a success, or throws with the reason for any other result. */
  public byte[] getBodyOrThrow() throws IOException {
    if (!isSuccess()) {
      throw new IOException(getText());
    }
    return body;
  }

  /** Returns the body as text. */
  public String getText() {
    return new String(body, UTF_8);
  }
}
