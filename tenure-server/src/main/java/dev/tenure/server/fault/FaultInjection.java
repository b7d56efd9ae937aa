package dev.tenure.server.fault;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Disk;
import dev.tenure.core.environment.Environment;
import dev.tenure.core.environment.Message;
import dev.tenure.core.environment.Scheduler;
import dev.tenure.server.loop.NodeLoops;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The faults in effect on one loop of a node, and the decorators of its environment that produce
 * them. It exists only on a node that was started with {@code --fault-injection=true}. Once the
 * node runs, it is used on the event loop only.
 */
public final class FaultInjection {
  /**
   * Replaces the node's faults with those in the arguments; see {@link #encodeFaults}. Unless it
   * adds a fault, it also delivers the messages held so far, so repeating it advances a suspended
   * event by one step.
   */
  public static final String COMMAND = "set-faults";

  private static final Logger LOG = LoggerFactory.getLogger(FaultInjection.class);

  private final Set<NodeFault> faults = EnumSet.noneOf(NodeFault.class);
  private List<Address> affectedPeers = List.of();
  private final FaultyNetwork network;
  private final FaultyWorkers workers;
  private final FaultyDisk disk;
  private final Environment environment;

  public FaultInjection(Environment realEnvironment, Disk realDisk) {
    Scheduler scheduler = realEnvironment.scheduler();
    network = new FaultyNetwork(realEnvironment.network(), this);
    workers = new FaultyWorkers(realEnvironment.workers(), scheduler, this);
    disk = new FaultyDisk(realDisk, scheduler, this);
    environment =
        new Environment(
            new FaultyScheduler(scheduler, this),
            network,
            workers,
            realEnvironment.random(),
            realEnvironment.counters(),
            realEnvironment.tracer(),
            realEnvironment.process());
  }

  public static Message encodeFaults(Collection<NodeFault> faults) {
    return encodeFaults(faults, List.of());
  }

  /** Unless {@code peers} is empty, messages of other nodes than those are not dropped. */
  public static Message encodeFaults(Collection<NodeFault> faults, Collection<Address> peers) {
    return writer ->
        writer
            .writeList(faults, (fault, _) -> writer.writeString(fault.name()))
            .writeList(peers, Address::writeTo);
  }

  public Environment getEnvironment() {
    return environment;
  }

  public Disk getDisk() {
    return disk;
  }

  /**
   * Registers {@link #COMMAND} and the commands of {@link NodeInspection}. {@code injections} has
   * one element for each of {@code loops}.
   */
  public static void registerCommands(NodeLoops loops, List<FaultInjection> injections) {
    loops.registerCommand(
        COMMAND,
        arguments -> {
          List<NodeFault> newFaults =
              arguments.readList(reader -> NodeFault.valueOf(reader.readString()));
          List<Address> peers = arguments.readList(Address::readFrom);
          LOG.warn(
              "The injected faults are now {}{}",
              newFaults,
              peers.isEmpty() ? "" : " for " + peers);
          return loops
              .runOnLoops(loop -> injections.get(loop.address().loop()).setFaults(newFaults, peers))
              .thenApply(_ -> AdminResult.ofSuccess(""));
        });
    NodeInspection.registerCommands(loops);
  }

  boolean isActive(NodeFault fault) {
    return faults.contains(fault);
  }

  boolean affectsPeer(Address peer) {
    return affectedPeers.isEmpty() || affectedPeers.contains(peer.getProcess());
  }

  void incrementCounter(String name) {
    environment.counters().increment(name);
  }

  private void setFaults(List<NodeFault> newFaults, List<Address> peers) {
    affectedPeers = peers;
    boolean addsFault = !faults.containsAll(newFaults);
    faults.clear();
    faults.addAll(newFaults);
    network.updateKeepalives(faults, peers);
    disk.resumeOperations();
    workers.unblockThreads();
    if (!addsFault) {
      network.deliverHeldMessages();
    }
  }
}
