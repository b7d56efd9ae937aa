package dev.tenure.core.admin;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Network;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's administrative commands by name, served on {@link Channel#ADMIN}. Event loop only.
 *
 * <p>The transport has authorized every sender. Recent executions are remembered, so a
 * retransmitted request receives the first result and does not run again.
 */
public final class AdminRegistry {
  private static final int MAX_EXECUTIONS = 256;
  private static final long MAX_RETAINED_BYTES = 8 << 20;

  /** A command that is running or, once it has a result, has finished. */
  private static final class Execution {
    @Nullable AdminResult result;

    int getRetainedBytes() {
      return result == null ? 0 : result.body().length;
    }
  }

  private final Network network;
  private final Supplier<@Nullable String> startupCheck;
  private final Map<String, AdminCommand> commands = new TreeMap<>();
  private final SequencedMap<Long, Execution> executions = new LinkedHashMap<>();

  /**
   * {@code startupCheck} returns why commands are still missing, or null once all are registered.
   */
  public AdminRegistry(Network network, Supplier<@Nullable String> startupCheck) {
    this.network = network;
    this.startupCheck = startupCheck;
    network.registerHandler(Channel.ADMIN, this::handleRequest);
  }

  public void registerCommand(String name, AdminCommand command) {
    if (commands.putIfAbsent(name, command) != null) {
      throw new IllegalStateException("admin command '" + name + "' is already registered");
    }
  }

  /** Runs the command called {@code name} on this node. */
  public void executeCommand(String name, byte[] arguments, Consumer<AdminResult> callback) {
    AdminCommand command = commands.get(name);
    if (command == null) {
      String startupProblem = startupCheck.get();
      callback.accept(
          startupProblem != null
              ? AdminResult.ofNotLeader("the node has not joined a cluster: " + startupProblem)
              : AdminResult.ofFailure(
                  "unknown command '" + name + "'; this node has " + commands.keySet()));
      return;
    }
    try {
      command.executeCommand(new ByteReader(arguments), callback);
    } catch (IllegalArgumentException | MalformedDataException e) {
      callback.accept(AdminResult.ofFailure(String.valueOf(e.getMessage())));
    }
  }

  private void handleRequest(Address sender, ByteReader reader) {
    AdminRequest request = AdminRequest.readFrom(reader);
    long id = request.id();
    Execution previous = executions.get(id);
    if (request.isProbe()) {
      if (previous == null || previous.result != null) {
        network.send(
            sender,
            Channel.ADMIN,
            writer -> writer.writeLong(id).writeBoolean(true).writeRaw(request.arguments()));
      }
      return;
    }
    if (previous != null) {
      if (previous.result != null) {
        sendResult(sender, id, previous.result);
      }
      return;
    }
    evictExecutions();
    Execution execution = new Execution();
    executions.put(id, execution);
    executeCommand(
        request.name(),
        request.arguments(),
        result -> {
          execution.result = result;
          if (result.status() == AdminResult.Status.NOT_LEADER) {
            // This node may lead by the time that the request is retransmitted.
            executions.remove(id);
          }
          sendResult(sender, id, result);
        });
  }

  private void evictExecutions() {
    long retainedBytes = executions.values().stream().mapToLong(Execution::getRetainedBytes).sum();
    while (executions.size() >= MAX_EXECUTIONS || retainedBytes > MAX_RETAINED_BYTES) {
      retainedBytes -= executions.sequencedValues().removeFirst().getRetainedBytes();
    }
  }

  private void sendResult(Address destination, long id, AdminResult result) {
    network.send(
        destination,
        Channel.ADMIN,
        writer -> result.writeTo(writer.writeLong(id).writeBoolean(false)));
  }
}
