package dev.tenure.core.unit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The value of a context's {@link UnitKeys#HEADER} unit on one shard. The headers at the contexts'
 * hash shards form the directory: a context exists exactly if it has a header there.
 */
public sealed interface Header {
  /** The width of {@link Resident#layoutMask}. */
  int LAYOUT_BIT_COUNT = 28;

  /**
   * The context lives on this shard.
   *
   * @param classId the id of its concrete class
   * @param level its position in the ownership order, at least 1
   * @param incarnation distinguishes it from a deleted context with the same key
   * @param layoutMask the bits of the collection fields that may have a layout unit
   * @param hasCreationTime false if it was created in format 1
   */
  record Resident(
      int classId, long level, long incarnation, int layoutMask, boolean hasCreationTime)
      implements Header {

    /** Creates the header of a context that was created in format 1. */
    public Resident(int classId, long level, long incarnation) {
      this(classId, level, incarnation, 0, false);
    }

    /**
     * Returns the header of a context that an event with the given inputs creates. All 64 bits of
     * the incarnation are random, since successive events can have one time.
     */
    public static Resident ofNewContext(int classId, long level, long timeUs, long randomSeed) {
      // Rotation keeps a later time from cancelling an incremented seed.
      return new Resident(
          classId, level, randomSeed ^ Long.rotateLeft(timeUs, Integer.SIZE), 0, true);
    }

    public Resident withLevel(long newLevel) {
      return new Resident(classId, newLevel, incarnation, layoutMask, hasCreationTime);
    }

    public Resident addLayoutBits(int bits) {
      return new Resident(classId, level, incarnation, layoutMask | bits, hasCreationTime);
    }
  }

  /** The context lives on {@code homeShard}. Only its hash shard stores this. */
  record Forward(int homeShard) implements Header {}

  /** A decoded header in a reusable object. Only {@link #isResident} applies to a forward. */
  final class Fields {
    private boolean isResident;
    private int classIdOrShard;
    private long level;
    private long incarnation;
    private int flags;

    /** Reads a header that extends to the end of {@code reader}. */
    public Fields readFrom(ByteReader reader) {
      isResident = !reader.readBoolean();
      if (isResident) {
        classIdOrShard = reader.readInt();
        level = reader.readVarLong();
        incarnation = reader.readLong();
        flags = reader.hasRemaining() ? reader.readVarInt() : 0;
      } else {
        classIdOrShard = reader.readVarInt();
      }
      return this;
    }

    public boolean isResident() {
      return isResident;
    }

    public long getLevel() {
      return level;
    }

    public long getIncarnation() {
      return incarnation;
    }

    public int getLayoutMask() {
      return flags >>> 1;
    }

    public Header toHeader() {
      return isResident
          ? new Resident(classIdOrShard, level, incarnation, getLayoutMask(), (flags & 1) != 0)
          : new Forward(classIdOrShard);
    }
  }

  static Header decode(byte[] value) {
    return new Fields().readFrom(new ByteReader(value)).toHeader();
  }

  /** Returns the shard to which a context's directory {@code entry} at {@code hashShard} leads. */
  static int findHomeShard(int hashShard, byte @Nullable [] entry) {
    return entry != null && !isResident(entry) && decode(entry) instanceof Forward(int homeShard)
        ? homeShard
        : hashShard;
  }

  /** Returns whether {@code value} encodes a {@link Resident}. */
  static boolean isResident(byte @Nullable [] value) {
    return value != null && isResident(value, 0);
  }

  /** Returns whether the header at {@code offset} is a {@link Resident}. */
  static boolean isResident(byte[] data, int offset) {
    return data[offset] == 0;
  }

  /** Returns the home shard of the {@link Forward} inside {@code data}. */
  static int readForward(byte[] data, int offset, int length) {
    return new ByteReader(data, offset + 1, length - 1).readVarInt();
  }

  default byte[] encode() {
    ByteWriter writer = new ByteWriter(24);
    switch (this) {
      case Resident resident -> {
        writer
            .writeBoolean(false)
            .writeInt(resident.classId())
            .writeVarLong(resident.level())
            .writeLong(resident.incarnation());
        int flags = resident.layoutMask() << 1 | (resident.hasCreationTime() ? 1 : 0);
        if (flags != 0) {
          writer.writeVarInt(flags);
        }
      }
      case Forward forward -> writer.writeBoolean(true).writeVarInt(forward.homeShard());
    }
    return writer.toByteArray();
  }
}
