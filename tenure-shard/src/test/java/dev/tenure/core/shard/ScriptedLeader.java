package dev.tenure.core.shard;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.commit.Envelope;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Network;
import dev.tenure.core.environment.Urgency;
import dev.tenure.core.replication.Replica;
import dev.tenure.core.replication.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A node that leads one shard for one term, over an ideal log that a test can stall. */
final class ScriptedLeader implements Replica, Network {
  boolean isLogFull;

  static final long REPLICATION_NS = 1_000_000;

  final Address address;
  final long term;
  final List<Urgency> noticeUrgencies = new ArrayList<>();
  final List<byte[]> log;
  final Map<Channel, Handler> handlers = new TreeMap<>();
  ShardHost host;
  StateMachine stateMachine;
  int committedCount;

  private final ScriptedCluster cluster;
  private final ArrayDeque<Runnable> stalledSteps = new ArrayDeque<>();
  private boolean isStalled;

  ScriptedLeader(ScriptedCluster cluster, int shard, long term, List<byte[]> log) {
    this.cluster = cluster;
    this.address = new Address("shard" + shard, (int) term);
    this.term = term;
    this.log = new ArrayList<>(log);
    this.committedCount = log.size();
  }

  void stallReplication() {
    isStalled = true;
  }

  void resumeReplication() {
    isStalled = false;
    while (!stalledSteps.isEmpty()) {
      stalledSteps.poll().run();
    }
  }

  @Override
  public void appendEntry(byte[] buffer, int length) {
    byte[] entry = Arrays.copyOf(buffer, length);
    log.add(entry);
    confirmLeadership(() -> {
      committedCount++;
      stateMachine.applyEntry(new ByteReader(entry));
    });
  }

  @Override
  public void resignLeadership() {
    throw new UnsupportedOperationException("only a restore resigns");
  }

  @Override
  public boolean isLogFull() {
    return isLogFull;
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    cluster.clock.schedule(
        REPLICATION_NS,
        () -> {
          if (isStalled) {
            stalledSteps.add(callback);
          } else {
            callback.run();
          }
        });
  }

  @Override
  public Address getLocalAddress() {
    return address;
  }

  @Override
  public void registerHandler(Channel channel, Handler handler) {
    handlers.put(channel, handler);
  }

  @Override
  public void send(Address destination, Channel channel, Message message, Urgency urgency) {
    if (message instanceof Envelope envelope && envelope.message() instanceof ShardMessage.Commit) {
      noticeUrgencies.add(urgency);
    }
    cluster.sendMessage(address, destination, channel, message);
  }
}
