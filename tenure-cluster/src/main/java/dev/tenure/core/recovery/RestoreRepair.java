package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.RestoreMarker;
import dev.tenure.core.commit.RestoreMarker.Phase;
import dev.tenure.core.unit.SystemContexts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Finds the recovered shards whose lost suffix included a restore, and ends that restore. */
final class RestoreRepair {
  private static final Location MARKER = new Location(SystemContexts.RESTORE, RestoreMarker.KEY);

  private final RecoverySession session;
  private final List<Phase> phasesByShard;

  private RestoreRepair(RecoverySession session, List<Phase> phasesByShard) {
    this.session = session;
    this.phasesByShard = phasesByShard;
  }

  /**
   * Reads the {@link RestoreMarker} of every shard.
   *
   * @throws IOException if one is {@link Phase#LOADING}, whose contexts can lack any of their units
   */
  static RestoreRepair inspectShards(RecoverySession session) throws IOException {
    List<Phase> phasesByShard = new ArrayList<>();
    for (int shard : session.listShards()) {
      phasesByShard.add(RestoreMarker.decode(session.readUnit(shard, MARKER)).phase());
    }
    if (phasesByShard.contains(Phase.LOADING)) {
      throw new IOException(
          "shard %d holds only part of a backup; repeat 'tenure restore' first"
              .formatted(phasesByShard.indexOf(Phase.LOADING)));
    }
    return new RestoreRepair(session, phasesByShard);
  }

  boolean hasLostRestore(int shard) {
    return session.isFenced(shard) && lacksRestoredMarker(shard);
  }

  /**
   * Records that every shard's version descends from the restored one, and lifts the restore's
   * fence. The marker has no digest, because such a shard does not hold the backup.
   */
  void markShardsRestored() throws IOException {
    for (int shard : session.listShards()) {
      if (lacksRestoredMarker(shard)) {
        byte[] previous = session.readUnit(shard, MARKER);
        RestoreMarker marker =
            new RestoreMarker(
                Phase.RESTORED, RestoreMarker.decode(previous).stepCount() + 1, 0, "");
        session.writeUnits(
            shard,
            List.of(new Write(MARKER, previous, marker.writeTo(new ByteWriter()).toByteArray())));
      }
    }
  }

  private boolean lacksRestoredMarker(int shard) {
    return phasesByShard.get(shard) != Phase.RESTORED && phasesByShard.contains(Phase.RESTORED);
  }
}
