package dev.tenure.core.backup;

import dev.tenure.core.backup.DroppedStateEraser.Erasure;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.CommitHistory;
import dev.tenure.core.commit.RecoveryMarker;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Message;
import dev.tenure.core.map.Generations;
import dev.tenure.core.partition.PartitionLog;
import dev.tenure.core.request.TokenList;
import dev.tenure.core.store.ShardLog;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's side of the reconciliation that follows a forced recovery, for one term. Both
 * the recovered shards and the others serve its commands.
 *
 * <p>Every command but {@link #INSPECT} and {@link #FINISH} starts with the list of the fenced
 * shards. It fails if that is wrong about this shard, because another run has then changed it.
 */
public final class RecoveryTarget {
  /** Returns an {@link Inspection}. */
  public static final String INSPECT = "recovery-inspect";

  /** Takes a list of {@link Location}s, and returns their nullable values. */
  public static final String READ = "recovery-read";

  /**
   * Takes a list of {@link Write}s, and applies them atomically if all find their expected value.
   */
  public static final String WRITE = "recovery-write";

  /**
   * Takes a context and the header that it must have. Deletes some of its other units, and returns
   * whether any are left.
   */
  public static final String ERASE = "recovery-erase";

  /**
   * Takes a list of {@link Erasure}s. Applies one page of them, and returns whether any are left.
   */
  public static final String ERASE_DROPPED_STATE = "recovery-erase-dropped-state";

  /** Deletes some standing copies that a recovery affects, and returns whether any are left. */
  public static final String DROP_COPIES = "recovery-drop-copies";

  /**
   * Takes a scan's id and the index of a page. Returns whether pages are left, and the {@link
   * Placement}s of the contexts whose hash shard and home shard differ, one of which is fenced.
   */
  public static final String SCAN = "recovery-scan";

  /** Takes the same as {@link #SCAN}, and returns an {@link EdgeScan.Page}. */
  public static final String SCAN_EDGES = "recovery-scan-edges";

  /**
   * Takes a list of {@link ReferenceCounts.Edge}s, and returns the counts of at least the first.
   */
  public static final String COUNT_REFERENCES = "recovery-count-references";

  /**
   * Returns two event counts for each shard: those of the {@link CommitHistory} rings in which it
   * is the participant, and the coordinator.
   */
  public static final String COUNT_COMMITS = "recovery-count-commits";

  /**
   * Takes a coordinator and a participant, and returns the units of their {@link CommitHistory}
   * ring.
   */
  public static final String READ_RING = "recovery-read-ring";

  /** Returns the keys of the shard's counter shares. */
  public static final String LIST_SHARES = "recovery-list-shares";

  /** Returns the units of the shard's subscriptions. Since version 9. */
  public static final String LIST_SUBSCRIPTIONS = "recovery-list-subscriptions";

  /** Takes such units, and gives a fenced shard exactly those subscriptions. Since version 9. */
  public static final String REPLACE_SUBSCRIPTIONS = "recovery-replace-subscriptions";

  /** Takes the generation that was reconciled, ends the fence, and deletes the stored report. */
  public static final String FINISH = "recovery-finish";

  /** No ring of the {@link CommitHistory} has this id, since no integer has this encoding. */
  private static final byte[] REPORT_PREFIX = {(byte) 0x80, (byte) 0x80, 0};

  private static final int MAX_DELETED_UNITS = 1_024;
  private static final int MAX_DELETED_BYTES = 1 << 20;
  private static final int CONTEXTS_PER_PAGE = 4_096;

  /**
   * The state of one shard.
   *
   * @param attemptIds those of its logged grants, staged plans and decisions
   * @param tokens null from a node before version 9
   */
  public record Inspection(
      boolean isFenced, long generation, List<String> attemptIds, @Nullable TokenList tokens)
      implements Message {
    public static Inspection readFrom(ByteReader reader) {
      return new Inspection(
          reader.readBoolean(),
          reader.readVarLong(),
          reader.readList(ByteReader::readString),
          reader.hasRemaining() ? TokenList.readFrom(reader) : null);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer
          .writeBoolean(isFenced)
          .writeVarLong(generation)
          .writeList(attemptIds, (id, _) -> writer.writeString(id));
      if (tokens != null) {
        tokens.writeTo(writer);
      }
    }
  }

  /** One unit of a shard. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Location(ContextKey context, byte[] key) {
    static Location readFrom(ByteReader reader) {
      return new Location(ContextKey.readFrom(reader), reader.readBytes());
    }

    public void writeTo(ByteWriter writer) {
      context.writeTo(writer);
      writer.writeBytes(key);
    }
  }

  /** Replaces {@code expectedValue} by {@code value}, where null means that the unit is absent. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Write(Location location, byte @Nullable [] expectedValue, byte @Nullable [] value) {
    static Write readFrom(ByteReader reader) {
      return new Write(
          Location.readFrom(reader), reader.readNullableBytes(), reader.readNullableBytes());
    }

    public void writeTo(ByteWriter writer) {
      location.writeTo(writer);
      writer.writeNullableBytes(expectedValue).writeNullableBytes(value);
    }
  }

  /** The header of a context on one shard. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Placement(ContextKey context, byte[] header) {
    public static Placement readFrom(ByteReader reader) {
      return new Placement(ContextKey.readFrom(reader), reader.readBytes());
    }

    void writeTo(ByteWriter writer) {
      context.writeTo(writer);
      writer.writeBytes(header);
    }
  }

  private final ShardLog log;
  private final UnitStore store;
  private final int shard;
  private final Supplier<ShardLayout> layouts;
  private final long term;
  private final boolean isTermFenced;

  private Iterator<ContextKey> scan = Collections.emptyIterator();
  private @Nullable EdgeScan edgeScan;
  private @Nullable DroppedStateEraser eraser;
  private long scanId;
  private int nextPageIndex;

  RecoveryTarget(ShardLog log, int shard, Supplier<ShardLayout> layouts, long term) {
    this.log = log;
    this.store = log.getStore();
    this.shard = shard;
    this.layouts = layouts;
    this.term = term;
    this.isTermFenced = RecoveryMarker.isFenced(store, term);
  }

  /** Returns where a fenced shard stores the unit {@code index} of its report of partial events. */
  public static Location createReportLocation(int index) {
    return new Location(
        SystemContexts.COMMIT_HISTORY,
        new ByteWriter().writeRaw(REPORT_PREFIX).writeInt(index).toByteArray());
  }

  boolean isFenced() {
    return isTermFenced;
  }

  boolean needsNewTerm() {
    return isTermFenced && !RecoveryMarker.isFenced(store, term);
  }

  Message handleInspect() {
    return new Inspection(
        isTermFenced,
        Generations.getGeneration(term),
        Stream.of(SystemContexts.PREPARES, SystemContexts.DECISIONS)
            .flatMap(context -> store.getAllUnits(context).stream())
            .map(record -> HexFormat.of().formatHex(record.key()))
            .toList(),
        TokenList.ofUnits(store.getAllUnits(SystemContexts.TOKENS)));
  }

  Message handleRead(ByteReader arguments) {
    readFencedShards(arguments);
    List<Location> locations = arguments.readList(Location::readFrom);
    return writer -> locations.forEach(location -> writer.writeNullableBytes(getValue(location)));
  }

  Message handleWrite(ByteReader arguments) {
    readFencedShards(arguments);
    List<Write> writes = arguments.readList(Write::readFrom);
    writes.forEach(write -> requireValue(write.location(), write.expectedValue()));
    for (Write write : writes) {
      log.writeUnit(write.location().context(), write.location().key(), write.value());
    }
    return _ -> {};
  }

  Message handleErase(ByteReader arguments) {
    readFencedShards(arguments);
    ContextKey context = ContextKey.readFrom(arguments);
    if (!isTermFenced) {
      throw new IllegalArgumentException(
          "shard " + shard + " serves, so " + context + " cannot be erased");
    }
    requireValue(new Location(context, UnitKeys.HEADER), arguments.readBytes());
    boolean hasDeleted =
        deleteSomeUnits(context, UnitKeys.getSuccessor(UnitKeys.HEADER), UnitKeys.MAX);
    return writer -> writer.writeBoolean(hasDeleted);
  }

  /**
   * A lost suffix can hold the record of a copy's holder, the write that the copy shows, or the
   * copy's recall. A holder record without its copy is harmless.
   */
  Message handleDropCopies(ByteReader arguments) {
    Set<Integer> fencedShards = readFencedShards(arguments);
    for (int homeShard = 0; homeShard < layouts.get().getCapacity(); homeShard++) {
      byte[] prefix = new ByteWriter().writeInt(homeShard).toByteArray();
      if ((isTermFenced || fencedShards.contains(homeShard))
          && deleteSomeUnits(
              SystemContexts.STANDING_COPIES, prefix, UnitKeys.getPrefixEnd(prefix))) {
        return writer -> writer.writeBoolean(true);
      }
    }
    return writer -> writer.writeBoolean(false);
  }

  Message handleEraseDroppedState(ByteReader arguments) {
    if (!readFencedShards(arguments).contains(shard)) {
      throw new IllegalArgumentException(
          "shard " + shard + " serves, so only a deployment can erase its dropped state");
    }
    List<Erasure> erasures = arguments.readList(Erasure::readFrom);
    if (eraser == null || !eraser.getErasures().equals(erasures)) {
      eraser = new DroppedStateEraser(log, erasures);
    }
    boolean hasNextPage = eraser.erasePage();
    return writer -> writer.writeBoolean(hasNextPage);
  }

  Message handleScan(ByteReader arguments) {
    Set<Integer> fencedShards = readFencedShards(arguments);
    if (acceptPage(arguments) == 0) {
      scan = store.getContexts().iterator();
    }
    List<Placement> placements = new ArrayList<>();
    for (int count = 0; count < CONTEXTS_PER_PAGE && scan.hasNext(); count++) {
      ContextKey context = scan.next();
      byte[] header = context.isSystem() ? null : store.getValue(context, UnitKeys.HEADER);
      if (header != null) {
        int otherShard = Header.findHomeShard(layouts.get().getHashShard(context), header);
        if (otherShard != shard && (isTermFenced || fencedShards.contains(otherShard))) {
          placements.add(new Placement(context, header));
        }
      }
    }
    boolean hasNextPage = scan.hasNext();
    return writer -> writer.writeBoolean(hasNextPage).writeList(placements, Placement::writeTo);
  }

  Message handleScanEdges(ByteReader arguments) {
    readFencedShards(arguments);
    if (acceptPage(arguments) == 0 || edgeScan == null) {
      edgeScan = new EdgeScan(store, isTermFenced);
    }
    return edgeScan.readPage();
  }

  Message handleCountReferences(ByteReader arguments) {
    readFencedShards(arguments);
    List<Integer> counts =
        ReferenceCounts.countReferences(store, arguments.readList(ReferenceCounts.Edge::readFrom));
    return writer -> writer.writeList(counts, (count, _) -> writer.writeInt(count));
  }

  Message handleCountCommits(ByteReader arguments) {
    readFencedShards(arguments);
    int shardCount = arguments.readVarInt();
    ByteWriter counts = new ByteWriter();
    for (int otherShard = 0; otherShard < shardCount; otherShard++) {
      counts.writeVarLong(
          CommitHistory.countEvents(CommitHistory.readRing(store, shard, otherShard)));
      counts.writeVarLong(
          CommitHistory.countEvents(CommitHistory.readRing(store, otherShard, shard)));
    }
    return writer -> writer.writeRaw(counts.toByteArray());
  }

  Message handleReadRing(ByteReader arguments) {
    readFencedShards(arguments);
    List<Unit> slots = CommitHistory.readRing(store, arguments.readInt(), arguments.readInt());
    return writer -> writer.writeList(slots, Unit::writeTo);
  }

  Message handleListShares(ByteReader arguments) {
    readFencedShards(arguments);
    List<Unit> shares = store.getAllUnits(SystemContexts.SHARES);
    return writer -> writer.writeList(shares, (share, _) -> writer.writeRaw(share.key()));
  }

  Message handleListSubscriptions(ByteReader arguments) {
    readFencedShards(arguments);
    List<Unit> subscriptions = store.getAllUnits(SystemContexts.SUBSCRIPTIONS);
    return writer -> writer.writeList(subscriptions, Unit::writeTo);
  }

  Message handleReplaceSubscriptions(ByteReader arguments) {
    if (!readFencedShards(arguments).contains(shard)) {
      throw new IllegalArgumentException("shard " + shard + " serves its subscriptions");
    }
    new PartitionLog(log, layouts.get().hashShardCount(), new Counters())
        .replaceSubscriptions(arguments.readList(Unit::readFrom));
    return _ -> {};
  }

  Message handleFinish(ByteReader arguments) {
    if (arguments.readVarLong() != Generations.getGeneration(term)) {
      throw new IllegalArgumentException("the shard was recovered again");
    }
    if (RecoveryMarker.isFenced(store, term)) {
      for (Unit unit :
          store.scanUnits(
              SystemContexts.COMMIT_HISTORY,
              REPORT_PREFIX,
              UnitKeys.getPrefixEnd(REPORT_PREFIX),
              false,
              Integer.MAX_VALUE)) {
        log.writeUnit(SystemContexts.COMMIT_HISTORY, unit.key(), null);
      }
      RecoveryMarker.recordReconciliation(log, term);
    }
    return _ -> {};
  }

  private Set<Integer> readFencedShards(ByteReader arguments) {
    Set<Integer> fencedShards = Set.copyOf(arguments.readList(ByteReader::readInt));
    if (fencedShards.contains(shard) != RecoveryMarker.isFenced(store, term)) {
      throw new IllegalArgumentException("another recovery has changed the shard");
    }
    return fencedShards;
  }

  /** Returns the index of the requested page, which must start a scan or continue the last. */
  private int acceptPage(ByteReader arguments) {
    long requestedId = arguments.readLong();
    int pageIndex = arguments.readVarInt();
    if (pageIndex > 0 && (requestedId != scanId || pageIndex != nextPageIndex)) {
      throw new IllegalArgumentException(
          "the shard changed its leader, or another recovery is running");
    }
    scanId = requestedId;
    nextPageIndex = pageIndex + 1;
    return pageIndex;
  }

  private byte @Nullable [] getValue(Location location) {
    return store.getValue(location.context(), location.key());
  }

  private void requireValue(Location location, byte @Nullable [] expectedValue) {
    if (!Arrays.equals(getValue(location), expectedValue)) {
      throw new IllegalArgumentException("a unit of " + location.context() + " has changed");
    }
  }

  private boolean deleteSomeUnits(ContextKey context, byte[] from, byte[] to) {
    List<Unit> units =
        store.scanUnitsUpToBytes(context, from, to, false, MAX_DELETED_UNITS, MAX_DELETED_BYTES);
    units.forEach(unit -> log.writeUnit(context, unit.key(), null));
    return !units.isEmpty();
  }
}
