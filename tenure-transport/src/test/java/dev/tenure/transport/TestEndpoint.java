package dev.tenure.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.environment.Urgency;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A loop and a network on loopback that exchange strings, and record what arrives. */
final class TestEndpoint implements AutoCloseable {
  record Delivery(Address sender, Channel channel, String text) {}

  final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
  final BlockingQueue<String> rejections = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final EventLoop loop = new EventLoop("test-loop", failures::add);
  final TcpNetwork network;
  private final Counters counters = new Counters();

  private TestEndpoint(Credentials credentials, Address address) {
    this(credentials, address, new LoopMesh(1));
  }

  private TestEndpoint(Credentials credentials, Address address, LoopMesh mesh) {
    network =
        credentials.getRole() == Role.NODE
            ? mesh.createNetwork(loop, address, credentials, counters)
            : TcpNetwork.createForClient(loop, credentials, counters);
    network.setRejectionListener((_, reason) -> rejections.add(reason));
    for (Channel channel : Channel.values()) {
      network.registerHandler(
          channel,
          (sender, reader) -> deliveries.add(new Delivery(sender, channel, reader.readString())));
    }
  }

  static Path createTokens(Path directory) throws IOException {
    Files.createDirectories(directory);
    for (Role role : Role.values()) {
      Files.writeString(directory.resolve(role.getTokenFileName()), UUID.randomUUID() + "\n");
    }
    return directory;
  }

  static TestEndpoint startClient(Path tokens, Role role) {
    return new TestEndpoint(Credentials.load(tokens, role), new Address("unused", 0));
  }

  static TestEndpoint startNode(Path tokens) {
    return startLoops(tokens, 1).getFirst();
  }

  /** Starts the loops of one node. */
  static List<TestEndpoint> startLoops(Path tokens, int loopCount) {
    for (int attempt = 0; ; attempt++) {
      Address address =
          new Address("127.0.0.1", ThreadLocalRandom.current().nextInt(8_000, 10_000));
      try {
        return startLoops(tokens, loopCount, address, address);
      } catch (UncheckedIOException portInUse) {
        if (attempt == 100) {
          throw portInUse;
        }
      }
    }
  }

  static List<TestEndpoint> startLoops(
      Path tokens, int loopCount, Address address, Address listenAddress) {
    Credentials credentials = Credentials.load(tokens, Role.NODE);
    LoopMesh mesh = new LoopMesh(loopCount);
    List<TestEndpoint> loops =
        IntStream.range(0, loopCount)
            .mapToObj(index -> new TestEndpoint(credentials, address.withLoop(index), mesh))
            .toList();
    try {
      loops.getFirst().network.listen(listenAddress);
      return loops;
    } catch (UncheckedIOException portInUse) {
      loops.forEach(TestEndpoint::close);
      throw portInUse;
    }
  }

  static TestEndpoint startNode(Path tokens, Address address) {
    return startNode(tokens, address, address);
  }

  static TestEndpoint startNode(Path tokens, Address address, Address listenAddress) {
    return startLoops(tokens, 1, address, listenAddress).getFirst();
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(30, TimeUnit.SECONDS);
    assertThat(element).as("the next element, within 30 s").isNotNull();
    return element;
  }

  Address getAddress() {
    return network.getLocalAddress();
  }

  long getCount(String name) {
    return loop.callAndWait(() -> counters.getCounter("network." + name).getValue());
  }

  /** Sends all {@code texts} in one loop iteration. */
  void sendTexts(Address destination, Channel channel, Urgency urgency, Iterable<String> texts) {
    loop.execute(() ->
        texts.forEach(text ->
            network.send(destination, channel, writer -> writer.writeString(text), urgency)));
  }

  void sendText(Address destination, Channel channel, String text) {
    loop.execute(() -> network.send(destination, channel, writer -> writer.writeString(text)));
  }

  @Override
  public void close() {
    loop.close();
    assertThat(failures).isEmpty();
  }
}
