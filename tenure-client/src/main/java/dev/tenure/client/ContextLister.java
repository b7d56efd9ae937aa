package dev.tenure.client;

import dev.tenure.RefusalCode;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.listing.ScanPosition;
import dev.tenure.core.listing.ScanRequest;
import dev.tenure.core.listing.ScanResult;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.ExceptionCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lists the contexts that a {@link ContextFilter} selects, shard by shard. Applications use {@link
 * TenureClient#listContexts} instead. Thread-safe.
 */
public final class ContextLister {
  public static final int DEFAULT_PAGE_SIZE = 1_000;
  public static final int MAX_PAGE_SIZE = 10_000;

  /** Bounds the duration of a page, however few of the stored contexts it selects. */
  private static final int MAX_SCANS_PER_PAGE = 32;

  private static final int MAX_ATTEMPTS = 3;

  /** The next ids, and the cursor after them or null. */
  public record Page(List<String> ids, @Nullable String nextCursor) {}

  private record Cursor(int shard, ScanPosition position) {}

  private final Function<Submission, Completion> submitter;
  private final int shardCount;
  private final ContextFilter filter;

  /** {@code submitter} runs an event, and blocks until it has an outcome. */
  public ContextLister(
      Function<Submission, Completion> submitter, int shardCount, ContextFilter filter) {
    this.submitter = submitter;
    this.shardCount = shardCount;
    this.filter = filter;
  }

  public static ContextLister of(Connection connection, ContextFilter filter) {
    return new ContextLister(
        submission -> {
          connection.requireBlockingAllowed();
          CompletableFuture<Completion> completion = new CompletableFuture<>();
          connection.submit(submission, completion::complete);
          return connection.await(completion);
        },
        connection.getShardLayout().hashShardCount(),
        filter);
  }

  /** Returns all ids. The first page is read at once, and each other when the stream reaches it. */
  public Stream<String> streamIds() {
    // Unlike flatMap, this lets an iterator of the stream read one page at a time.
    Iterator<String> ids =
        new Iterator<>() {
          private Page page = readPage(null, DEFAULT_PAGE_SIZE);
          private int index;

          @Override
          public boolean hasNext() {
            while (index == page.ids().size() && page.nextCursor() != null) {
              page = readPage(page.nextCursor(), DEFAULT_PAGE_SIZE);
              index = 0;
            }
            return index < page.ids().size();
          }

          @Override
          public String next() {
            if (!hasNext()) {
              throw new NoSuchElementException("the listing has ended");
            }
            return page.ids().get(index++);
          }
        };
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(ids, Spliterator.ORDERED), false);
  }

  /** Returns at most {@code limit} ids after {@code cursor}, or the first ones if that is null. */
  public Page readPage(@Nullable String cursor, int limit) {
    if (limit < 1 || limit > MAX_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "limit must be from 1 to " + MAX_PAGE_SIZE + ", got " + limit);
    }
    if (cursor == null) {
      // A scan cannot tell an unknown class from one without instances.
      runEvent(0, filter.encodeEvent(List.of()));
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
            runEvent(shard, new ScanRequest(shard, filter.rootId(), position, limit).encode()));
    List<String> checkedIds = filter.selectsAll() ? result.unsettledIds() : result.ids();
    if (checkedIds.isEmpty()) {
      return result;
    }
    Set<String> excludedIds = new HashSet<>(checkedIds);
    new ByteReader(runEvent(shard, filter.encodeEvent(checkedIds)))
        .readList(ByteReader::readString)
        .forEach(excludedIds::remove);
    return new ScanResult(
        result.ids().stream().filter(id -> !excludedIds.contains(id)).toList(),
        List.of(),
        result.next());
  }

  /** The event only reads, so an unknown outcome is as good as a refusal. */
  private byte[] runEvent(int shard, byte[] payload) {
    for (int attemptCount = 1; ; attemptCount++) {
      Completion completion =
          submitter.apply(new Submission(SystemContexts.APPLICATION, payload, false, null, shard));
      if (completion.status() == Completion.Status.COMMITTED) {
        return completion.body();
      } else if (completion.status() == Completion.Status.REJECTED) {
        throw new IllegalArgumentException(ExceptionCodec.readSummary(completion.body()).message());
      } else if (attemptCount == MAX_ATTEMPTS) {
        throw new RefusedException(
            OutcomeDecoder.UNTYPED.decode(completion) instanceof Outcome.Refused<?> refused
                ? refused
                : new Outcome.Refused<>(
                    RefusalCode.DEADLINE_EXCEEDED, completion.getReason(), Duration.ofSeconds(1)));
      }
    }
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
