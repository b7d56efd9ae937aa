package dev.tenure.core.ownership;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members in a bounded number of an owner's units, each as often as it is referenced.
 *
 * @param nextKey the start key of the next page, or null if this page is the last
 */
@SuppressWarnings("ArrayRecordComponent")
public record MemberPage(List<ContextKey> members, byte @Nullable [] nextKey) {
  private static final int MAX_UNIT_COUNT = 2_000;

  /** Reads the page at {@code startKey}, and nothing of the members themselves. */
  public static MemberPage read(OwnershipGraph graph, ContextUnits owner, byte[] startKey) {
    List<ContextKey> members = new ArrayList<>();
    byte[] nextKey = graph.scanMemberPage(owner, startKey, MAX_UNIT_COUNT, members::add);
    return new MemberPage(members, nextKey);
  }

  public static MemberPage decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new MemberPage(reader.readList(ContextKey::readFrom), reader.readNullableBytes());
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeList(members, ContextKey::writeTo)
        .writeNullableBytes(nextKey)
        .toByteArray();
  }
}
