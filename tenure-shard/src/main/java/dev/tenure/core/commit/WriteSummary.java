package dev.tenure.core.commit;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an event wrote on several shards. It is encoded as the list of those shards, the number of
 * written contexts, and as many of their keys as fit in {@link #MAX_KEY_BYTES} or less.
 *
 * @param omittedCount the number of written contexts that are not in {@code contexts}
 */
public record WriteSummary(List<Integer> shards, List<ContextKey> contexts, int omittedCount) {
  static final int MAX_KEY_BYTES = 512;

  /** The search for a shorter key ends once this many have not fitted. */
  private static final int MAX_SKIPPED_KEYS = 64;

  public static WriteSummary decode(byte[] summary) {
    ByteReader reader = new ByteReader(summary);
    List<Integer> shards = reader.readList(ByteReader::readVarInt);
    int contextCount = reader.readVarInt();
    List<ContextKey> contexts = new ArrayList<>();
    while (reader.hasRemaining()) {
      contexts.add(ContextKey.readFrom(reader));
    }
    // A deletion writes one context on its home shard and on its hash shard.
    return new WriteSummary(
        shards, contexts.stream().distinct().toList(), contextCount - contexts.size());
  }

  /** Returns the summary of the plan of {@code parts}, or null if it writes at most one shard. */
  static byte @Nullable [] encode(Parts parts, ClaimCursor cursor, int maxKeyBytes) {
    int contextCount = 0;
    for (Part part = parts.local; part != null; part = part.next) {
      contextCount += countWrittenContexts(part, cursor);
    }
    int shardCount = 0;
    for (Part part = parts.local; part != null; part = part.next) {
      shardCount += isWritten(part, contextCount, cursor) ? 1 : 0;
    }
    if (shardCount < 2) {
      return null;
    }
    ByteWriter writer = new ByteWriter().writeVarInt(shardCount);
    for (Part part = parts.local; part != null; part = part.next) {
      if (isWritten(part, contextCount, cursor)) {
        writer.writeVarInt(part.shard);
      }
    }
    writeKeys(writer.writeVarInt(contextCount), parts, cursor, maxKeyBytes);
    return writer.toByteArray();
  }

  /** Returns {@link Part#writtenContextCount}, which only the first call for a plan computes. */
  static int countWrittenContexts(Part part, ClaimCursor cursor) {
    if (part.writtenContextCount < 0) {
      part.writtenContextCount = 0;
      for (int index = 0; index < part.planned.size(); index++) {
        part.writtenContextCount += isContextWrite(part.planned.get(index), cursor) ? 1 : 0;
      }
    }
    return part.writtenContextCount;
  }

  static boolean includesShard(byte[] summary, int shard) {
    ByteReader reader = new ByteReader(summary);
    for (int count = reader.readVarInt(); count > 0; count--) {
      if (reader.readVarInt() == shard) {
        return true;
      }
    }
    return false;
  }

  /** Appends {@code summary}, if any, as the last field of a record. */
  static void writeTrailer(ByteWriter writer, byte @Nullable [] summary) {
    if (summary != null) {
      writer.writeRaw(summary);
    }
  }

  /** Reads what {@link #writeTrailer} wrote. Records of format 1 have no summary. */
  static byte @Nullable [] readTrailer(ByteReader reader) {
    return reader.hasRemaining() ? reader.readRaw(reader.getRemaining()) : null;
  }

  private static void writeKeys(
      ByteWriter writer, Parts parts, ClaimCursor cursor, int maxKeyBytes) {
    int maxSize = writer.getSize() + maxKeyBytes;
    int skippedCount = 0;
    for (Part part = parts.local; part != null; part = part.next) {
      for (int index = 0; index < part.planned.size() && part.writtenContextCount > 0; index++) {
        ContextClaims claims = part.planned.get(index);
        if (!isContextWrite(claims, cursor)) {
          continue;
        }
        if (writer.getSize() + claims.context().getByteCount() < maxSize) {
          claims.context().writeTo(writer);
        } else if (++skippedCount == MAX_SKIPPED_KEYS) {
          return;
        }
      }
    }
  }

  /**
   * Of the system contexts, only the outbox, the indexes and publications are the application's. So
   * are shares, unless the event only balances or discards them, and so has a {@code contextCount}
   * of 0.
   */
  private static boolean isWritten(Part part, int contextCount, ClaimCursor cursor) {
    if (countWrittenContexts(part, cursor) > 0) {
      return true;
    }
    for (int index = 0; index < part.planned.size(); index++) {
      ContextClaims claims = part.planned.get(index);
      if (claims.hasEffect()
          && (claims.context().equals(SystemContexts.OUTBOX)
              || claims.context().equals(SystemContexts.INDEXES)
              || SystemContexts.isPublication(claims.context())
              || (contextCount > 0 && claims.context().equals(SystemContexts.SHARES)))) {
        return true;
      }
    }
    return false;
  }

  /** Excludes a new directory entry, which a recovery reconciles with the context's instances. */
  private static boolean isContextWrite(ContextClaims claims, ClaimCursor cursor) {
    if (!claims.hasEffect() || claims.context().isSystem()) {
      return false;
    }
    ClaimCursor header = cursor.moveToFirst(claims);
    if (header.getEffectTag() != EffectTag.PUT) {
      return true;
    }
    int offset = header.getValueOffset();
    return Header.isResident(
        Arrays.copyOfRange(claims.getData(), offset, offset + header.getValueLength()));
  }
}
