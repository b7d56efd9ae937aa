package dev.tenure.core.backup;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one online backup, in the calling thread.
 *
 * <p>Every leader copies its shard to its own disk. The client then fixes a <em>cut</em>: it pauses
 * the appends of every leader, and resumes them once all have answered. If no pause expired and no
 * leader changed, there was an instant at which every log ended at its cut position. The streams up
 * to those positions are what a power failure at that instant could have left, so crash recovery
 * makes them consistent. The client reads them afterwards at its own pace, from the nodes that have
 * them, and needs another cut only if it loses one of those.
 */
public final class BackupClient {
  public static final int DEFAULT_MAX_PAUSE_MS = 50;
  private static final int MAX_CUT_ATTEMPTS = 30;

  /** For one attempt at a cut. */
  private static final int MAX_SHARD_FAILURES = 8;

  /** Bounds the memory of the pages in flight. */
  private static final int MAX_CONCURRENT_READS = 32;

  /** How often a stream that is ready for the cut is read, which drains a node of version 8. */
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** On a slow link, a stream may wait for its turn for longer than its idle timeout. */
  private static final long KEEP_ALIVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  private static final Duration CUT_RETRY_DELAY = Duration.ofMillis(500);

  private final ClusterConnection connection;
  private final BackupWriter writer;
  private final long backupId;
  private final int maxPauseMs;
  private final List<ShardStream> streams;
  private final AtomicLong copiedBytes = new AtomicLong();
  private volatile long currentShardCount;
  private volatile boolean isCutFixed;

  /** The client's end of a {@link BackupStream}. */
  private static final class ShardStream {
    final int shard;
    boolean isOpen;
    long id;
    @Nullable Address node;
    long nextSequence;
    long endPosition;
    int failureCount;
    boolean isReading;
    long lastReadNs;
    long lastCommandNs;

    /** Whether the last page was complete. */
    boolean isCurrent;

    ShardStream(int shard) {
      this.shard = shard;
    }
  }

  /**
   * Prepares a backup to {@code output}, which the caller closes.
   *
   * @param backupId a random number that distinguishes this backup from concurrent ones
   * @param maxPauseMs the longest time for which one attempt at a cut delays commits
   */
  public BackupClient(
      ClusterConnection connection,
      BackupHeader header,
      OutputStream output,
      long backupId,
      int maxPauseMs)
      throws IOException {
    if (maxPauseMs < 1 || maxPauseMs > BackupSource.MAX_PAUSE_MS) {
      throw new IllegalArgumentException(
          "the maximum pause must be from 1 to %d ms, got %d"
              .formatted(BackupSource.MAX_PAUSE_MS, maxPauseMs));
    }
    this.connection = connection;
    this.writer = new BackupWriter(output, header);
    this.backupId = backupId;
    this.maxPauseMs = maxPauseMs;
    this.streams = IntStream.range(0, header.shardCount()).mapToObj(ShardStream::new).toList();
  }

  /**
   * Writes the backup, and returns the number of attempts at a cut. After an exception, the output
   * has no checksum and cannot be restored.
   */
  public int writeBackup() throws IOException {
    try {
      for (int attemptCount = 1; attemptCount <= MAX_CUT_ATTEMPTS; attemptCount++) {
        copyShards();
        if (tryFixCut() && tryReadToCut()) {
          writer.finishBackup();
          return attemptCount;
        }
        connection.sleepFor(CUT_RETRY_DELAY);
      }
      throw new IOException(
          "no consistent cut in %d attempts: leaders changed, an event stayed undecided, or a round trip to all of them exceeded the maximum pause of %d ms"
              .formatted(MAX_CUT_ATTEMPTS, maxPauseMs));
    } finally {
      closeStreams();
    }
  }

  /** Returns a line of text for an operator. Any thread may call it. */
  public String describeProgress() {
    return "Received %d MiB; %d of %d shards are %s."
        .formatted(
            copiedBytes.get() >> 20,
            currentShardCount,
            streams.size(),
            isCutFixed ? "complete" : "ready for the cut");
  }

  private void copyShards() throws IOException {
    for (ShardStream stream : streams) {
      stream.endPosition = BackupSource.NO_CUT;
      stream.failureCount = 0;
    }
    readUntilCurrent();
  }

  private boolean tryFixCut() throws IOException {
    runOnOpenStreams(BackupSource.KEEP_ALIVE, (_, arguments) -> arguments.writeBoolean(true));
    if (!areAllOpen()) {
      return false;
    }
    runOnOpenStreams(BackupSource.PAUSE, (_, arguments) -> arguments.writeVarInt(maxPauseMs));
    for (Map.Entry<Integer, ByteReader> reply :
        runOnOpenStreams(BackupSource.RESUME, (_, _) -> {}).entrySet()) {
      streams.get(reply.getKey()).endPosition = reply.getValue().readLong();
      // No shard opens before every node knows it, so the cut has no context on an unknown one.
      int shardCount = reply.getValue().readVarInt();
      if (shardCount != streams.size()) {
        throw new IOException(
            "the cluster has grown from %d to %d shards during the backup; repeat the backup"
                .formatted(streams.size(), shardCount));
      }
    }
    return areAllOpen()
        && streams.stream().noneMatch(stream -> stream.endPosition == BackupSource.PAUSE_EXPIRED);
  }

  private boolean tryReadToCut() throws IOException {
    Map<Integer, Address> nodesByShard = new TreeMap<>();
    for (ShardStream stream : streams) {
      if (stream.node != null) {
        nodesByShard.put(stream.shard, stream.node);
      }
    }
    connection.pinShards(nodesByShard);
    isCutFixed = true;
    readUntilCurrent();
    if (areAllOpen()) {
      return true;
    }
    closeStreams();
    return false;
  }

  private void closeStreams() {
    connection.runCommand(BackupSource.CLOSE, encodeCommands(streams, (_, _) -> {}));
    streams.forEach(stream -> stream.isOpen = false);
    connection.pinShards(Map.of());
    isCutFixed = false;
  }

  private boolean areAllOpen() {
    return streams.stream().allMatch(stream -> stream.isOpen);
  }

  private void openStreams() throws IOException {
    SortedMap<Integer, Message> commands = new TreeMap<>();
    for (ShardStream stream : streams) {
      if (!stream.isOpen) {
        writer.restartShard(stream.shard);
        stream.isCurrent = false;
        stream.lastCommandNs = connection.getNowNs();
        stream.lastReadNs = stream.lastCommandNs - POLL_INTERVAL_NS;
        commands.put(
            stream.shard, arguments -> arguments.writeInt(stream.shard).writeLong(backupId));
      }
    }
    SortedMap<Integer, AdminResult> results = connection.runCommand(BackupSource.OPEN, commands);
    collectReplies(results)
        .forEach((shard, reply) -> {
          ShardStream stream = streams.get(shard);
          stream.isOpen = true;
          stream.id = reply.readLong();
          stream.node = reply.getRemaining() > 0 ? Address.readFrom(reply) : null;
          stream.nextSequence = 0;
        });
  }

  /**
   * Reads pages until every stream is current. Each stream advances by itself, so neither a large
   * shard nor a slow leader sets the pace of the others; see journal/ten-times-the-data.md. A
   * stream that fails is reopened, unless {@link #isCutFixed}, when the cut is lost.
   */
  private void readUntilCurrent() throws IOException {
    streams.forEach(stream -> stream.isCurrent = false);
    ClusterConnection.Pipeline pipeline = connection.openPipeline(BackupSource.READ);
    int readCount = 0;
    while (true) {
      while (!isCutFixed && !areAllOpen()) {
        openStreams();
      }
      currentShardCount = streams.stream().filter(stream -> stream.isCurrent).count();
      boolean isFinished = currentShardCount == streams.size() || !areAllOpen();
      if (isFinished && readCount == 0) {
        return;
      }
      List<ShardStream> selected =
          isFinished ? List.of() : startReads(MAX_CONCURRENT_READS - readCount);
      SortedMap<Integer, AdminResult> results =
          pipeline.exchangeCommands(
              encodeCommands(
                  selected, (stream, arguments) -> arguments.writeLong(stream.endPosition)));
      readCount += selected.size() - results.size();
      results.keySet().forEach(shard -> streams.get(shard).isReading = false);
      for (Map.Entry<Integer, ByteReader> reply : collectReplies(results).entrySet()) {
        writePage(streams.get(reply.getKey()), BackupPage.readFrom(reply.getValue()));
      }
      keepStreamsAlive();
    }
  }

  /** Selects up to {@code maxCount} streams, the least recently read first. */
  private List<ShardStream> startReads(int maxCount) {
    long nowNs = connection.getNowNs();
    List<ShardStream> selected =
        streams.stream()
            .filter(this::isWaiting)
            .filter(stream -> !stream.isCurrent || nowNs - stream.lastReadNs >= POLL_INTERVAL_NS)
            .sorted(Comparator.comparingLong(stream -> stream.lastReadNs))
            .limit(maxCount)
            .toList();
    for (ShardStream stream : selected) {
      stream.isReading = true;
      stream.lastReadNs = nowNs;
    }
    return selected;
  }

  private void writePage(ShardStream stream, BackupPage page) throws IOException {
    for (byte[] batch : page.batches()) {
      writer.writeBatch(stream.shard, batch);
      copiedBytes.addAndGet(batch.length);
    }
    stream.isCurrent = page.isComplete();
  }

  /** Returns whether {@code stream} is still needed, and has no read in flight. */
  private boolean isWaiting(ShardStream stream) {
    return stream.isOpen && !stream.isReading && !(isCutFixed && stream.isCurrent);
  }

  private void keepStreamsAlive() throws IOException {
    long nowNs = connection.getNowNs();
    List<ShardStream> waiting = streams.stream().filter(this::isWaiting).toList();
    if (waiting.stream()
        .anyMatch(stream -> nowNs - stream.lastCommandNs >= KEEP_ALIVE_INTERVAL_NS)) {
      collectReplies(
          connection.runCommand(BackupSource.KEEP_ALIVE, encodeCommands(waiting, (_, _) -> {})));
    }
  }

  private Map<Integer, ByteReader> runOnOpenStreams(
      String name, BiConsumer<ShardStream, ByteWriter> encoder) throws IOException {
    return collectReplies(connection.runCommand(name, encodeCommands(streams, encoder)));
  }

  private SortedMap<Integer, Message> encodeCommands(
      List<ShardStream> selected, BiConsumer<ShardStream, ByteWriter> encoder) {
    SortedMap<Integer, Message> commands = new TreeMap<>();
    for (ShardStream stream : selected) {
      if (stream.isOpen) {
        long sequence = stream.nextSequence++;
        stream.lastCommandNs = connection.getNowNs();
        commands.put(
            stream.shard,
            arguments ->
                encoder.accept(
                    stream,
                    arguments.writeInt(stream.shard).writeLong(stream.id).writeVarLong(sequence)));
      }
    }
    return commands;
  }

  /** Returns the successful replies by shard, and marks the other streams for a restart. */
  private Map<Integer, ByteReader> collectReplies(Map<Integer, AdminResult> results)
      throws IOException {
    Map<Integer, ByteReader> replies = new TreeMap<>();
    for (Map.Entry<Integer, AdminResult> result : results.entrySet()) {
      ShardStream stream = streams.get(result.getKey());
      if (result.getValue().isSuccess()) {
        replies.put(stream.shard, new ByteReader(result.getValue().body()));
        continue;
      }
      stream.isOpen = false;
      if (++stream.failureCount == MAX_SHARD_FAILURES) {
        throw new IOException(
            "cannot back up shard " + stream.shard + ": " + result.getValue().getText());
      }
    }
    return replies;
  }
}
