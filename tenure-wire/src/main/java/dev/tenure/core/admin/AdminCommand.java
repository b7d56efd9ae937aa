package dev.tenure.core.admin;

import dev.tenure.core.codec.ByteReader;
import java.util.function.Consumer;

/** An operation that an administrator can run on a node. */
@FunctionalInterface
public interface AdminCommand {
  /**
   * Starts the command on the event loop, and calls {@code callback} there once, now or later.
   * Throwing {@link IllegalArgumentException} or {@code MalformedDataException} fails the command
   * with the exception's message.
   */
  void executeCommand(ByteReader arguments, Consumer<AdminResult> callback);
}
