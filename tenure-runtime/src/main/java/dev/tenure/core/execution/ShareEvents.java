package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.escrow.Counter;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.ShareKey;
import dev.tenure.core.unit.SplitCounter;
import dev.tenure.core.unit.SystemContexts;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The system events that split a counter into shares, balance two shares, and merge all. None
 * changes the counter's value. Each does nothing if it finds another state than it was meant for.
 */
public final class ShareEvents {
  private enum Kind {
    SPLIT,
    BALANCE,
    MERGE
  }

  private final ContextTable table;
  private final Transaction transaction;
  private final ShareKey key;
  private final ContextUnits home;

  private ShareEvents(ContextTable table, ShareKey key) {
    this.table = table;
    this.transaction = table.getTransaction();
    this.key = key;
    this.home = transaction.openContext(key.context());
  }

  /**
   * Returns the payload of an event that gives every shard a share of a counter, whose total then
   * stays from {@code min} to {@code max}. The generation of {@code key} must be a new one.
   */
  public static byte[] encodeSplit(ShareKey key, long min, long max) {
    return encodeEvent(startArguments(Kind.SPLIT, key).writeLong(min).writeLong(max));
  }

  /** Returns the payload of an event that equalizes its coordinator's share and that of a peer. */
  public static byte[] encodeBalance(ShareKey key, int peerShard) {
    return encodeEvent(startArguments(Kind.BALANCE, key).writeVarInt(peerShard));
  }

  /** Returns the payload of an event that ends a split, if it lasts, and deletes its shares. */
  public static byte[] encodeMerge(ShareKey key) {
    return encodeEvent(startArguments(Kind.MERGE, key));
  }

  /** Returns whether the event with {@code result} has split, balanced or merged its counter. */
  public static boolean decodeResult(byte[] result) {
    return new ByteReader(result).readBoolean();
  }

  static byte[] runEvent(ByteReader arguments, ContextTable table) {
    Kind kind = arguments.readEnum(Kind.values());
    ShareEvents event = new ShareEvents(table, ShareKey.readFrom(arguments));
    boolean isDone =
        switch (kind) {
          case SPLIT -> event.splitCounter(arguments.readLong(), arguments.readLong());
          case BALANCE -> event.balanceShares(arguments.readVarInt());
          case MERGE -> event.mergeShares();
        };
    return new ByteWriter().writeBoolean(isDone).toByteArray();
  }

  private static ByteWriter startArguments(Kind kind, ShareKey key) {
    return key.writeTo(new ByteWriter().writeEnum(kind));
  }

  private static byte[] encodeEvent(ByteWriter arguments) {
    return Invocation.ofSystemEvent(
            SystemContexts.SHARES, SystemEvents.CHANGE_SHARES, arguments.toByteArray())
        .encode();
  }

  private boolean splitCounter(long requestedMin, long requestedMax) {
    FieldModel field = findCounterField();
    int shardCount = getOpenShardCount();
    if (field == null || shardCount < 2) {
      return false;
    }
    byte[] stored = home.readUnit(field.getUnitKey());
    if (SplitCounter.decodeIfMarker(stored) != null) {
      return false;
    }
    // A run plans on a total between the bounds, which must be a value of the field's type.
    boolean isInt = field.getField().getType() == int.class;
    long min = isInt ? Math.max(requestedMin, Integer.MIN_VALUE) : requestedMin;
    long max = isInt ? Math.min(requestedMax, Integer.MAX_VALUE) : requestedMax;
    long value = CounterCodec.decode(stored);
    if (value < min || value > max) {
      return false;
    }
    home.writeUnit(
        field.getUnitKey(),
        SplitCounter.divideRange(key.generation(), value, min, max, shardCount).encode());
    // A split is found by its shares, even if no event uses it.
    openTable(transaction.getView().getCoordinatorShard())
        .writeUnit(key.encode(), CounterCodec.encode(0));
    return true;
  }

  /** Both additions are under escrow, so the events of the two shards continue. */
  private boolean balanceShares(int peerShard) {
    SplitCounter split = readSplit();
    int ownShard = transaction.getView().getCoordinatorShard();
    if (split == null
        || peerShard == ownShard
        || Math.max(ownShard, peerShard) >= split.shareCount()) {
      return false;
    }
    Counter own = openTable(ownShard).openCounter(key.encode());
    Counter peer = openTable(peerShard).openCounter(key.encode());
    long amount = (own.peekValue() - peer.peekValue()) / 2;
    own.addWithin(-amount, split.minShare(), split.maxShare());
    peer.addWithin(amount, split.minShare(), split.maxShare());
    return true;
  }

  private boolean mergeShares() {
    SplitCounter split = readSplit();
    if (split != null) {
      byte[] fieldKey = key.createFieldKey();
      home.writeUnit(fieldKey, CounterCodec.encode(home.readSplitTotal(fieldKey)));
    }
    int shareCount = split == null ? getOpenShardCount() : split.shareCount();
    for (int shard = 0; shard < shareCount; shard++) {
      openTable(shard).deleteUnit(key.encode());
    }
    return split != null;
  }

  /** Returns the counter's marker, or null if it has none of the key's generation. */
  private @Nullable SplitCounter readSplit() {
    SplitCounter split =
        home.isResident() ? SplitCounter.decodeIfMarker(home.readUnit(key.createFieldKey())) : null;
    return split != null && split.generation() == key.generation() ? split : null;
  }

  /**
   * Returns null for a collection's size, for a field that this version lacks, and for a final one,
   * which runs read without a guard.
   */
  private @Nullable FieldModel findCounterField() {
    ApplicationCatalog catalog = table.getCatalog();
    if (!home.isResident() || catalog.getSchema().findClass(home.peekHeader().classId()) == null) {
      return null;
    }
    return Arrays.stream(catalog.getContextClass(home.peekHeader().classId()).fields)
        .filter(field -> field.getId() == key.fieldId())
        .filter(field -> field.getKind() == FieldKind.COUNTER && !field.isFinal())
        .findFirst()
        .orElse(null);
  }

  private int getOpenShardCount() {
    return transaction.getView().getShardLayout().openShardCount();
  }

  private ContextUnits openTable(int shard) {
    return transaction.openSystemContext(shard, SystemContexts.SHARES);
  }
}
