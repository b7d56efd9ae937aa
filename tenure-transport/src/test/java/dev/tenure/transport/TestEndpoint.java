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
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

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
    network =
        credentials.getRole() == Role.NODE
            ? TcpNetwork.createForNode(loop, address, credentials, counters)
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
    for (int attempt = 0; ; attempt++) {
      try {
        return startNode(
            tokens, new Address("127.0.0.1", ThreadLocalRandom.current().nextInt(8_000, 10_000)));
      } catch (UncheckedIOException portInUse) {
        if (attempt == 100) {
          throw portInUse;
        }
      }
    }
  }

  static TestEndpoint startNode(Path tokens, Address address) {
    TestEndpoint node = new TestEndpoint(Credentials.load(tokens, Role.NODE), address);
    node.network.listen(address);
    return node;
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
