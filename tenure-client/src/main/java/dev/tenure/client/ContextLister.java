package dev.tenure.client;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.listing.ScanRequest;
import dev.tenure.core.listing.ScanResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lists the contexts that a {@link ContextFilter} selects, shard by shard. Applications use {@link
 * TenureClient#listContexts} instead. Thread-safe.
 */
public final class ContextLister implements PageReader {
  public static final int DEFAULT_PAGE_SIZE = 1_000;
  public static final int MAX_PAGE_SIZE = 10_000;

  /** Bounds the duration of a page, however few of the stored contexts it selects. */
  private static final int MAX_SCANS_PER_PAGE = 32;

  private static final Duration COMMAND_RETRY_TIMEOUT = Duration.ofSeconds(15);

  /** The next ids, and the cursor after them or null. */
  public record Page(List<String> ids, @Nullable String nextCursor) {}

  private record Cursor(int shard, ScanPosition position) {}

  private final ReadSubmitter submitter;
  private final int shardCount;
  private final ContextFilter filter;

  public ContextLister(ReadSubmitter submitter, int shardCount, ContextFilter filter) {
    this.submitter = submitter;
    this.shardCount = shardCount;
    this.filter = filter;
  }

  /** Returns a lister for a command, which outlasts a failover or a short overload. */
  public static ContextLister of(Connection connection, ContextFilter filter) {
    return of(connection, filter, COMMAND_RETRY_TIMEOUT);
  }

  static ContextLister of(Connection connection, ContextFilter filter, Duration retryTimeout) {
    return new ContextLister(
        ReadSubmitter.of(connection, retryTimeout),
        connection.getShardLayout().hashShardCount(),
        filter);
  }

  static void requireValidLimit(int limit) {
    if (limit < 1 || limit > MAX_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "limit must be from 1 to " + MAX_PAGE_SIZE + ", got " + limit);
    }
  }

  @Override
  public Page readPage(@Nullable String cursor, int limit) {
    requireValidLimit(limit);
    if (cursor == null) {
      // A scan cannot tell an unknown class from one without instances.
      submitter.runRead(0, filter.encodeEvent(List.of()));
    }
    Cursor next = cursor == null ? new Cursor(0, ScanPosition.START) : decodeCursor(cursor);
    List<String> ids = new ArrayList<>();
    for (int count = 0;
        count < MAX_SCANS_PER_PAGE && ids.size() < limit && next.shard() < shardCount;
        count++) {
      ScanResult result = scanShard(next.shard(), next.position(), limit - ids.size());
      ids.addAll(result.ids());
      next =
          result.next() == null
              ? new Cursor(next.shard() + 1, ScanPosition.START)
              : new Cursor(next.shard(), result.next());
    }
    return new Page(ids, next.shard() < shardCount ? encodeCursor(next) : null);
  }

  /** Returns the selected contexts of one scan, of which none is unsettled. */
  public ScanResult scanShard(int shard, ScanPosition position, int limit) {
    ScanResult result =
        ScanResult.decode(
            submitter.runRead(
                shard, new ScanRequest(shard, filter.rootId(), position, limit).encode()));
    List<String> checkedIds = filter.selectsAll() ? result.unsettledIds() : result.ids();
    if (checkedIds.isEmpty()) {
      return result;
    }
    Set<String> excludedIds = new HashSet<>(checkedIds);
    new ByteReader(submitter.runRead(shard, filter.encodeEvent(checkedIds)))
        .readList(ByteReader::readString)
        .forEach(excludedIds::remove);
    return new ScanResult(
        result.ids().stream().filter(id -> !excludedIds.contains(id)).toList(),
        List.of(),
        result.next());
  }

  private String encodeCursor(Cursor cursor) {
    ByteWriter writer = new ByteWriter().writeInt(filter.rootId()).writeVarInt(cursor.shard());
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(cursor.position().writeTo(writer).toByteArray());
  }

  private Cursor decodeCursor(String text) {
    String message = "the cursor is not from a listing of this class in this cluster";
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text));
      int rootId = reader.readInt();
      Cursor cursor = new Cursor(reader.readVarInt(), ScanPosition.readFrom(reader));
      if (rootId == filter.rootId() && cursor.shard() < shardCount && !reader.hasRemaining()) {
        return cursor;
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException(message, e);
    }
    throw new IllegalArgumentException(message);
  }
}
