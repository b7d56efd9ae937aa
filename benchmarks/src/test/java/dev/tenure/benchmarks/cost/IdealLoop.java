package dev.tenure.benchmarks.cost;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.environment.Workers;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An event loop and its lossless network, on the clock of an {@link IdealCluster}. Unlike the
 * simulator's, it batches as a saturated loop does, and costs almost nothing itself.
 */
final class IdealLoop implements Scheduler, Network, Workers {
  private static final Channel[] CHANNELS = Channel.values();
  private static final long WALL_CLOCK_START_US = 1_900_000_000_000_000L;

  private static final class Timer implements Cancellable {
    final long dueNs;
    final long sequence;
    Runnable task;

    Timer(long dueNs, long sequence, Runnable task) {
      this.dueNs = dueNs;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = () -> {};
    }
  }

  private static final class Output {
    final ByteWriter frames = new ByteWriter();
    long dueNs = Long.MAX_VALUE;
  }

  /** The frames of one sender, which end at {@code endOffset} in the receiver's input. */
  private record Batch(Address sender, int endOffset) {}

  final Counters counters = new Counters();

  private final IdealCluster cluster;
  private final Address address;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> afterFlushTasks = new ArrayDeque<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.<Timer>comparingLong(timer -> timer.dueNs)
              .thenComparingLong(timer -> timer.sequence));
  private final Handler[] handlers = new Handler[CHANNELS.length];
  private final Map<Address, Output> outputs = new LinkedHashMap<>();
  private final ByteWriter input = new ByteWriter();
  private final Queue<Batch> batches = new ArrayDeque<>();
  private long timerCount;

  IdealLoop(IdealCluster cluster, Address address) {
    this.cluster = cluster;
    this.address = address;
  }

  void runIteration() {
    deliverInput();
    while (!timers.isEmpty() && timers.element().dueNs <= getNowNs()) {
      Timer timer = timers.remove();
      tasks.add(() -> timer.task.run());
    }
    for (int remaining = tasks.size(); remaining > 0; remaining--) {
      tasks.remove().run();
    }
    flushOutput();
    while (!afterFlushTasks.isEmpty()) {
      afterFlushTasks.remove().run();
      flushOutput();
    }
  }

  @Override
  public long getNowNs() {
    return cluster.getNowNs();
  }

  @Override
  public long getWallClockUs() {
    return WALL_CLOCK_START_US + getNowNs() / 1_000;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNs, Runnable task) {
    Timer timer = new Timer(getNowNs() + delayNs, timerCount++, task);
    timers.add(timer);
    return timer;
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    beforeFlushTasks.add(task);
  }

  @Override
  public void runAfterFlush(Runnable task) {
    afterFlushTasks.add(task);
  }

  @Override
  public <T> void submit(Supplier<T> task, Consumer<T> callback) {
    execute(() -> callback.accept(task.get()));
  }

  @Override
  public Address getLocalAddress() {
    return address;
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    handlers[channel.ordinal()] = handler;
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    Output output = outputs.computeIfAbsent(destination, _ -> new Output());
    ByteWriter frames = output.frames;
    int start = frames.writeEnum(channel).writeInt(0).getSize();
    message.writeTo(frames);
    frames.setInt(start - Integer.BYTES, frames.getSize() - start);
    long delayNs =
        switch (urgency) {
          case IMMEDIATE -> 0;
          case SOON -> 3_000_000;
          case BACKGROUND -> 80_000_000;
        };
    output.dueNs = Math.min(output.dueNs, getNowNs() + delayNs);
  }

  private void deliverInput() {
    byte[] buffer = input.getBuffer();
    ByteReader frames = new ByteReader(buffer, 0, input.getSize());
    ByteReader payload = new ByteReader(buffer);
    for (Batch batch = batches.poll(); batch != null; batch = batches.poll()) {
      while (frames.getPosition() < batch.endOffset()) {
        Handler handler = handlers[frames.readByte()];
        int length = frames.readInt();
        payload.reset(buffer, frames.skipBytes(length), length);
        if (handler != null) {
          handler.handleMessage(batch.sender(), payload);
        }
      }
    }
    input.truncate(0);
  }

  private void flushOutput() {
    while (!beforeFlushTasks.isEmpty()) {
      beforeFlushTasks.remove().run();
    }
    outputs.forEach((destination, output) -> {
      if (output.dueNs <= getNowNs()) {
        IdealLoop receiver = cluster.getLoop(destination);
        receiver.input.writeRaw(output.frames.getBuffer(), 0, output.frames.getSize());
        receiver.batches.add(new Batch(address, receiver.input.getSize()));
        output.frames.truncate(0);
        output.dueNs = Long.MAX_VALUE;
      }
    });
  }
}
