package dev.tenure.core.store;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.core.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** A leader and a follower, whose entries commit when a test says so. */
abstract class ReplicatedStoreFixture
    implements Replica, Scheduler, ReplicatedStore.LeadershipListener {
  final ArrayDeque<byte[]> uncommitted = new ArrayDeque<>();
  final ArrayDeque<Runnable> flushTasks = new ArrayDeque<>();
  final List<byte[]> committed = new ArrayList<>();
  final ReplicatedStore leader = new ReplicatedStore(this, this);
  final ReplicatedStore follower = new ReplicatedStore(this, this);
  final Random random = new Random(3);
  ShardLog log;

  void commitWrites() {
    log.appendOpenEntry();
    commitEntry();
  }

  byte[] commitEntry() {
    byte[] entry = uncommitted.remove();
    leader.applyEntry(new ByteReader(entry));
    follower.applyEntry(new ByteReader(entry));
    return entry;
  }

  void loseLeadership() {
    leader.onLeadershipLost();
    uncommitted.clear();
  }

  @Override
  public void appendEntry(byte[] buffer, int length) {
    byte[] entry = Arrays.copyOf(buffer, length);
    uncommitted.add(entry);
  }

  @Override
  public void resignLeadership() {
    throw new UnsupportedOperationException("only a restore resigns");
  }

  @Override
  public void confirmLeadership(Runnable callback) {}

  @Override
  public void onLeadershipAcquired(ShardLog acquired, long term) {
    log = acquired;
  }

  @Override
  public void onLeadershipLost() {}

  @Override
  public long getNowNs() {
    return 0;
  }

  @Override
  public long getWallClockUs() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {}

  @Override
  public Cancellable schedule(long delayNs, Runnable task) {
    return () -> {};
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    flushTasks.add(task);
  }
}
