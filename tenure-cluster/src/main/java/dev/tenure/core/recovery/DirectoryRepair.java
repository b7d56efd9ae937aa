package dev.tenure.core.recovery;

import dev.tenure.core.backup.RecoveryTarget;
import dev.tenure.core.backup.RecoveryTarget.Location;
import dev.tenure.core.backup.RecoveryTarget.Placement;
import dev.tenure.core.backup.RecoveryTarget.Write;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the directory lead to exactly one instance of each context, after the fenced shards have
 * lost creations, moves and deletions. A shard that lost nothing is always right. Among fenced
 * shards the directory decides, and the only instance of a context is kept.
 *
 * <p>Each header that it changes belongs to a context that no event can use, because its hash shard
 * or its home shard is fenced. Every step leaves a state that a later run repairs in the same way.
 */
final class DirectoryRepair {
  private final RecoverySession session;
  private final long scanId;
  private final Damage.Listener listener;

  /**
   * Repairs the contexts in a page of {@code shard}, whose other header is at {@code otherShard}.
   */
  private interface PageAction {
    void repairPage(
        int shard, int otherShard, List<Placement> page, List<Optional<byte[]>> otherHeaders)
        throws IOException;
  }

  DirectoryRepair(RecoverySession session, long scanId, Damage.Listener listener) {
    this.session = session;
    this.scanId = scanId;
    this.listener = listener;
  }

  void repairDirectory() throws IOException {
    // An entry leads nowhere only if no instance has claimed it.
    scanShards(/* isResident= */ true, this::registerInstances);
    scanShards(/* isResident= */ false, this::removeDanglingEntries);
  }

  private void scanShards(boolean isResident, PageAction action) throws IOException {
    // The instances of the other shards come first, so that no outdated one is registered.
    for (int shard : session.listShardsWithFencedLast()) {
      boolean hasNextPage = true;
      for (int index = 0; hasNextPage; index++) {
        ByteReader reply = session.readPage(RecoveryTarget.SCAN, shard, scanId, index);
        hasNextPage = reply.readBoolean();
        Map<Integer, List<Placement>> pages =
            reply.readList(Placement::readFrom).stream()
                .filter(placement -> Header.isResident(placement.header()) == isResident)
                .collect(
                    Collectors.groupingBy(this::getOtherShard, TreeMap::new, Collectors.toList()));
        for (Map.Entry<Integer, List<Placement>> page : pages.entrySet()) {
          List<Location> headers =
              page.getValue().stream().map(placement -> locateHeader(placement.context())).toList();
          action.repairPage(
              shard, page.getKey(), page.getValue(), session.readUnits(page.getKey(), headers));
        }
      }
    }
  }

  private void registerInstances(
      int shard, int hashShard, List<Placement> page, List<Optional<byte[]>> entries)
      throws IOException {
    byte[] forward = new Header.Forward(shard).encode();
    List<Write> registrations = new ArrayList<>();
    List<Write> deletions = new ArrayList<>();
    for (int index = 0; index < page.size(); index++) {
      Placement instance = page.get(index);
      Location header = locateHeader(instance.context());
      byte[] entry = entries.get(index).orElse(null);
      if (Arrays.equals(entry, forward)) {
        continue;
      }
      if (session.isFenced(shard) && isSuperseded(header, hashShard, entry)) {
        eraseUnits(shard, instance);
        deletions.add(new Write(header, instance.header(), null));
        continue;
      }
      if (entry != null && Header.isResident(entry)) {
        eraseUnits(hashShard, new Placement(instance.context(), entry));
      }
      registrations.add(new Write(header, entry, forward));
    }
    session.writeUnits(hashShard, registrations);
    session.writeUnits(shard, deletions);
  }

  /**
   * Returns whether {@code entry} shows that an instance to which it does not lead was deleted or
   * has moved.
   */
  private boolean isSuperseded(Location header, int hashShard, byte @Nullable [] entry)
      throws IOException {
    if (entry == null) {
      return !session.isFenced(hashShard);
    }
    int homeShard = Header.findHomeShard(hashShard, entry);
    return homeShard == hashShard
        || (!session.isFenced(hashShard) && !session.isFenced(homeShard))
        || Header.isResident(session.readUnit(homeShard, header));
  }

  private void removeDanglingEntries(
      int hashShard, int homeShard, List<Placement> page, List<Optional<byte[]>> headers)
      throws IOException {
    List<Write> deletions = new ArrayList<>();
    for (int index = 0; index < page.size(); index++) {
      if (!Header.isResident(headers.get(index).orElse(null))) {
        Placement entry = page.get(index);
        deletions.add(new Write(locateHeader(entry.context()), entry.header(), null));
      }
    }
    if (session.isFenced(homeShard) && !deletions.isEmpty()) {
      listener.reportDamage(
          Damage.LOST,
          deletions.stream().map(write -> write.location().context()).toList(),
          homeShard,
          /* omittedCount= */ 0);
    }
    session.writeUnits(hashShard, deletions);
  }

  /** Deletes all units of {@code instance} but its header. */
  private void eraseUnits(int shard, Placement instance) throws IOException {
    listener.reportDamage(
        Damage.OUTDATED, List.of(instance.context()), shard, /* omittedCount= */ 0);
    session.repeatCommand(
        RecoveryTarget.ERASE,
        List.of(shard),
        writer -> {
          instance.context().writeTo(writer);
          writer.writeBytes(instance.header());
        });
  }

  private int getOtherShard(Placement placement) {
    return Header.findHomeShard(
        session.getShardLayout().getHashShard(placement.context()), placement.header());
  }

  private static Location locateHeader(ContextKey context) {
    return new Location(context, UnitKeys.HEADER);
  }
}
