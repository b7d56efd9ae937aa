package dev.tenure.server.cli;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.node.DeadLetterCommands;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure dead-letters}. */
@Command(
    name = "dead-letters",
    description = "Lists, shows, retries or discards follow-up events that were rejected.")
final class DeadLettersCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The first two columns of a row of {@code list}. */
  static final class LetterParameters {
    @Parameters(
        index = "0",
        paramLabel = "SHARD",
        description = "The shard that stores the dead letter.")
    int shard;

    @Parameters(index = "1", paramLabel = "ID", description = "The id of the dead letter.")
    String id = "";
  }

  @Command(name = "list", description = "Lists the dead letters of every shard.")
  void listLetters(@Mixin ClusterOption cluster) throws IOException {
    TextTable table = new TextTable("SHARD", "ID", "TIME", "TARGET", "METHOD", "REASON");
    try (AdminSession session = cluster.openAdminSession()) {
      int shardCount = session.awaitMap().getShardCount();
      for (int shard = 0; shard < shardCount; shard++) {
        for (List<DeadLetter> page = fetchPage(session, shard, "");
            !page.isEmpty();
            page = fetchPage(session, shard, page.getLast().id())) {
          for (DeadLetter letter : page) {
            table.addRow(
                shard,
                letter.id(),
                letter.failureTime(),
                letter.target(),
                letter.method(),
                letter.reason());
          }
        }
      }
    }
    System.out.print(table);
  }

  @Command(name = "show", description = "Prints a dead letter with its stack trace.")
  void showLetter(@Mixin ClusterOption cluster, @Mixin LetterParameters parameters)
      throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      DeadLetter letter = fetchLetter(session, parameters);
      System.out.println(
          letter.method() + " on " + letter.target() + " at " + letter.failureTime());
      System.out.println(letter.stackTrace().isEmpty() ? letter.reason() : letter.stackTrace());
    }
  }

  @Command(name = "retry", description = "Sends the follow-up event of a dead letter again.")
  void retryLetter(@Mixin ClusterOption cluster, @Mixin LetterParameters letter)
      throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      resolveLetter(session, letter, DeadLetterCommands.RETRY);
    }
    System.out.println("The follow-up event was sent again.");
  }

  @Command(name = "discard", description = "Deletes a dead letter.")
  void discardLetter(@Mixin ClusterOption cluster, @Mixin LetterParameters letter)
      throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      resolveLetter(session, letter, DeadLetterCommands.DISCARD);
    }
    System.out.println("The dead letter was discarded.");
  }

  /**
   * The command {@code name} ignores a missing letter, which an earlier leader may have resolved.
   */
  private static void resolveLetter(AdminSession session, LetterParameters letter, String name)
      throws IOException {
    runCommand(session, letter.shard, name, fetchLetter(session, letter).id());
  }

  private static DeadLetter fetchLetter(AdminSession session, LetterParameters letter)
      throws IOException {
    String id = letter.id.toLowerCase(Locale.ROOT);
    if (!id.matches("[0-9a-f]+") || id.length() % 2 != 0) {
      throw new IOException(
          "'" + letter.id + "' is not the id of a dead letter; copy one from 'dead-letters list'");
    }
    // Only ids that differ in the last byte lie between this prefix and the letter.
    List<DeadLetter> page =
        fetchPage(session, letter.shard, id.substring(0, Math.max(0, id.length() - 2)));
    while (!page.isEmpty() && page.getLast().id().compareTo(id) < 0) {
      page = fetchPage(session, letter.shard, page.getLast().id());
    }
    return page.stream()
        .filter(listed -> listed.id().equals(id))
        .findFirst()
        .orElseThrow(
            () -> new IOException("shard " + letter.shard + " has no dead letter " + letter.id));
  }

  private static List<DeadLetter> fetchPage(AdminSession session, int shard, String previousId)
      throws IOException {
    return SystemEvents.decodeDeadLetters(
        runCommand(session, shard, DeadLetterCommands.LIST, previousId));
  }

  private static byte[] runCommand(AdminSession session, int shard, String name, String id)
      throws IOException {
    AdminResult result =
        session
            .sendToLeader(shard, name, writer -> writer.writeInt(shard).writeString(id), TIMEOUT)
            .join();
    if (!result.isSuccess()) {
      throw new IOException("shard " + shard + ": " + result.getText());
    }
    return result.body();
  }
}
