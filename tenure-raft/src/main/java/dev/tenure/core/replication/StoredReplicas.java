package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.log.RecoveredLog;
import java.io.IOException;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** Inspects the log of a data directory without changing it. */
public final class StoredReplicas {
  private StoredReplicas() {}

  /** Returns, for each stored replica, the members of all memberships in its log. Blocks. */
  public static SortedMap<Integer, Set<Address>> readMembers(Disk disk) throws IOException {
    SortedMap<Integer, Set<Address>> membersByGroup = new TreeMap<>();
    BiConsumer<Integer, Membership> addMembers =
        (group, membership) ->
            membersByGroup
                .computeIfAbsent(group, _ -> new TreeSet<>())
                .addAll(membership.getMembers());
    RecoveredLog.readFrom(disk, ReplicationOptions.DEFAULT.segmentBytes())
        .replayFrames((_, _, records) -> {
          while (records.hasRemaining()) {
            LogRecord record = LogRecord.readFrom(records);
            if (record instanceof LogRecord.State state) {
              addMembers.accept(state.group(), state.checkpoint().membership());
            } else if (record instanceof LogRecord.Append append && append.entry().isMembership()) {
              addMembers.accept(append.group(), append.entry().decodeMembership());
            } else if (record instanceof LogRecord.Removal removal) {
              membersByGroup.remove(removal.group());
            }
          }
        });
    return membersByGroup;
  }
}
