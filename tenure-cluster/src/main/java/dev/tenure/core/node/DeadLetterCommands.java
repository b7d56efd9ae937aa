package dev.tenure.core.node;

import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.execution.SystemEvents;
import java.util.function.Function;

/**
 * The admin commands for dead letters. Each runs on the leader of the shard in its first four
 * bytes.
 */
public final class DeadLetterCommands {
  /**
   * Returns a page for {@link SystemEvents#decodeDeadLetters}. The second argument is the last id
   * of the previous page, or an empty string.
   */
  public static final String LIST = "list-dead-letters";

  /** Sends the follow-up again. The second argument is the letter's id. */
  public static final String RETRY = "retry-dead-letter";

  /** Deletes the letter whose id is the second argument. */
  public static final String DISCARD = "discard-dead-letter";

  private DeadLetterCommands() {}

  static void registerCommands(AdminRegistry registry, NodeServices services) {
    registerCommand(registry, services, LIST, SystemEvents::encodeListDeadLetters);
    registerCommand(
        registry, services, RETRY, id -> SystemEvents.encodeResolveDeadLetter(id, true));
    registerCommand(
        registry, services, DISCARD, id -> SystemEvents.encodeResolveDeadLetter(id, false));
  }

  private static void registerCommand(
      AdminRegistry registry,
      NodeServices services,
      String name,
      Function<String, byte[]> encoder) {
    services.registerSystemEvent(
        registry, name, arguments -> encoder.apply(arguments.readString()));
  }
}
