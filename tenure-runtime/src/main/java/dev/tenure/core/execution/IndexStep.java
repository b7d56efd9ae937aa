package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;

/**
 * A system event that builds, verifies or erases indexes. Each is idempotent.
 *
 * @param contexts those of an {@link Kind#ADD_ENTRIES}
 * @param generation that of the {@link Kind#LIST_UNVERIFIED} that began the verification
 * @param startKey where a {@link Kind#ERASE_STALE} continues
 */
@SuppressWarnings("ArrayRecordComponent")
public record IndexStep(
    Kind kind, List<Build> indexes, List<ContextKey> contexts, long generation, byte[] startKey)
    implements Message {
  /** What the step does. */
  public enum Kind {
    /**
     * Returns the list of the {@link Build}s that are not complete, and {@link
     * IndexStates#wasRecovered}, which an earlier release omits.
     */
    LIST_INCOMPLETE,
    /**
     * Adds the contexts' entries to the indexes, and returns a list of {@link Duplicate}s. An
     * earlier release returns nothing, and rejects a duplicate.
     */
    ADD_ENTRIES,
    /** Marks the indexes as complete, for an active version without {@link IndexStates}. */
    COMPLETE,
    /** Erases some units of former indexes on its shard, and returns whether there were any. */
    ERASE_FORMER,
    /** Returns the generation, and the list of the {@link Build}s that are not verified. */
    LIST_UNVERIFIED,
    /**
     * Checks some entries of one index on its shard against their contexts, and erases the wrong
     * ones. Returns the next start key, which is null at the end.
     */
    ERASE_STALE,
    /** Like {@link #ERASE_FORMER}, for those of the indexes that are not complete. */
    ERASE_INCOMPLETE,
    /** Records the indexes as complete, although they have duplicates. */
    RECORD_COMPLETE,
    RECORD_VERIFIED,
    /** Like {@link #COMPLETE}, and deletes the {@link IndexStates} of a forced recovery. */
    COMPLETE_REPAIR;

    /** Returns whether the kind needs a build of {@link IndexStates#MIN_ACTIVE_VERSION}. */
    boolean usesStates() {
      return compareTo(ERASE_FORMER) > 0;
    }
  }

  /**
   * The entries of one index.
   *
   * @param indexId the id that the index had in the version {@code epoch}
   * @param epoch the number of the version from which every event has maintained the index, or 0
   *     for the first
   */
  public record Build(long indexId, int epoch) {
    public static Build ofInitial(long indexId) {
      return new Build(indexId, 0);
    }

    public static Build readFrom(ByteReader reader) {
      return new Build(reader.readLong(), reader.readVarInt());
    }

    void writeTo(ByteWriter writer) {
      writer.writeLong(indexId).writeVarInt(epoch);
    }
  }

  /** Two contexts with one value of a unique index. */
  public record Duplicate(Build index, String description) {
    public static Duplicate readFrom(ByteReader reader) {
      return new Duplicate(Build.readFrom(reader), reader.readString());
    }

    void writeTo(ByteWriter writer) {
      index.writeTo(writer);
      writer.writeString(description);
    }
  }

  public static IndexStep of(Kind kind, List<Build> indexes) {
    return new IndexStep(kind, indexes, List.of(), 0, UnitKeys.MIN);
  }

  public static IndexStep readFrom(ByteReader reader) {
    Kind kind = reader.readEnum(Kind.values());
    return new IndexStep(
        kind,
        reader.readList(Build::readFrom),
        reader.readList(ContextKey::readFrom),
        kind.usesStates() ? reader.readLong() : 0,
        kind.usesStates() ? reader.readBytes() : UnitKeys.MIN);
  }

  public IndexStep withContexts(List<ContextKey> newContexts) {
    return new IndexStep(kind, indexes, newContexts, generation, startKey);
  }

  public IndexStep withGeneration(long newGeneration) {
    return new IndexStep(kind, indexes, contexts, newGeneration, startKey);
  }

  public IndexStep withStartKey(byte[] newStartKey) {
    return new IndexStep(kind, indexes, contexts, generation, newStartKey);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeEnum(kind)
        .writeList(indexes, Build::writeTo)
        .writeList(contexts, ContextKey::writeTo);
    if (kind.usesStates()) {
      writer.writeLong(generation).writeBytes(startKey);
    }
  }

  byte[] performStep(ContextTable table) {
    return new IndexMaintenance(table, this).performStep();
  }
}
