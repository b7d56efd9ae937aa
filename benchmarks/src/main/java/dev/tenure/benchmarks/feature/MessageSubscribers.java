package dev.tenure.benchmarks.feature;

import dev.tenure.benchmarks.scenario.ViolationException;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * A Java and an HTTP subscriber of {@link Shop#publishLines}. They end with the fixture's client.
 */
final class MessageSubscribers {
  private static final String NAME = "benchmark";
  private static final int TIMEOUT_SECONDS = 60;

  final String javaTopic;
  final String httpTopic;

  private final JsonClient jsonClient;
  private final Set<String> expectedNames;
  private final BlockingQueue<String> javaNames = new LinkedBlockingQueue<>();

  MessageSubscribers(ShopFixture fixture, int messageCount) {
    javaTopic = fixture.shop().getId() + "-java";
    httpTopic = fixture.shop().getId() + "-http";
    jsonClient = fixture.jsonClient();
    expectedNames =
        Shop.createLines(messageCount).stream().map(Shop.Line::name).collect(Collectors.toSet());
    fixture.client().getSubscriptions().createSubscription(httpTopic, NAME);
    var _ =
        fixture
            .client()
            .subscribe(
                javaTopic,
                NAME,
                Shop.Line.class,
                message -> javaNames.add(message.getValue().name()));
  }

  void awaitJavaMessages() {
    Set<String> missingNames = new HashSet<>(expectedNames);
    try {
      while (!missingNames.isEmpty()) {
        String name = javaNames.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (name == null) {
          throw createViolation(javaTopic, missingNames);
        }
        missingNames.remove(name);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for " + javaTopic, e);
    }
  }

  /** Polls and acknowledges until every message has arrived. */
  void pollHttpMessages() throws IOException {
    String path = "topics/" + httpTopic + "/subscriptions/" + NAME;
    Set<String> missingNames = new HashSet<>(expectedNames);
    long startNs = System.nanoTime();
    while (!missingNames.isEmpty()) {
      if (System.nanoTime() - startNs > TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
        throw createViolation(httpTopic, missingNames);
      }
      JsonNode response = sendPost(path + "/poll?limit=10000");
      response
          .path("messages")
          .forEach(message -> missingNames.remove(message.at("/value/name").asString()));
      sendPost(path + "/acknowledge?receipt=" + response.path("receipt").asString());
    }
  }

  private JsonNode sendPost(String path) throws IOException {
    return JsonClient.selectMember(jsonClient.sendRequest(jsonClient.encodeEmptyPost(path)), "");
  }

  private static ViolationException createViolation(String topic, Set<String> missingNames) {
    return new ViolationException(
        missingNames.size() + " messages of " + topic + " did not arrive");
  }
}
