package dev.tenure.server.monitor;

import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.ownership.MemberPage;
import dev.tenure.core.ownership.Neighborhood;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.server.topology.AdminSession;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * What the status page draws of one context. Its members are read in many small events, which delay
 * no writer for long, so the counts are not of one instant.
 *
 * @param isCountPartial whether the context has more references than were counted
 */
record OwnershipView(
    Neighborhood neighborhood,
    List<MemberCensus.ClassCount> memberClasses,
    boolean isCountPartial) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Throws if {@code context} does not exist or is unavailable. */
  static OwnershipView fetchView(
      AdminSession session,
      ApplicationRunner runner,
      ContextKey context,
      MemberCensus.Selection selection)
      throws IOException {
    MemberCensus census =
        new MemberCensus(selection, member -> runner.describeContext(member).split("/", 2)[0]);
    byte[] nextKey = UnitKeys.MIN;
    while (nextKey != null && !census.isFull()) {
      byte[] startKey = nextKey;
      MemberPage page =
          MemberPage.decode(
              queryContext(
                  session,
                  InspectionCommands.LIST_MEMBERS,
                  context,
                  writer -> writer.writeBytes(startKey)));
      page.members().forEach(census::addReference);
      nextKey = page.nextKey();
    }
    byte[] neighborhood =
        queryContext(
            session,
            InspectionCommands.DESCRIBE_CONTEXT,
            context,
            writer -> writer.writeList(census.listSelectedMembers(), ContextKey::writeTo));
    return new OwnershipView(
        Neighborhood.decode(neighborhood), census.countMembers(), nextKey != null);
  }

  private static byte[] queryContext(
      AdminSession session, String command, ContextKey context, Message arguments)
      throws IOException {
    int shard = session.awaitMap().shardLayout().getHashShard(context);
    Message request =
        writer -> {
          context.writeTo(writer);
          arguments.writeTo(writer);
        };
    return session.sendToLeader(shard, command, request, TIMEOUT).join().getBodyOrThrow();
  }
}
