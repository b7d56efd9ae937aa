package dev.tenure.testkit.topic;

import static dev.tenure.testkit.topic.Publisher.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.RefusalCode;
import dev.tenure.client.Backlog;
import dev.tenure.client.Message;
import dev.tenure.client.Outcome;
import dev.tenure.client.Subscription;
import dev.tenure.client.SubscriptionException;
import dev.tenure.client.Subscriptions;
import dev.tenure.client.TenureClient;
import dev.tenure.core.topic.Topics;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.SimulatedNode;
import dev.tenure.testkit.TenureTest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@TenureTest(Publisher.class)
class PublishingTest {
  private final SimulatedCluster cluster;
  private final TenureClient client;
  private final Subscriptions subscriptions;
  private final Ref<Publisher> publisher;
  private final List<String> received = new ArrayList<>();

  PublishingTest(SimulatedCluster cluster, TenureClient client) {
    this.cluster = cluster;
    this.client = client;
    this.subscriptions = client.getSubscriptions();
    this.publisher = client.create(Publisher::new, "p");
  }

  @Test
  void rejectedAndRepeatedEventsPublishNothing() {
    assertThatThrownBy(() -> client.call(publisher, Publisher::publishAndThrow))
        .hasMessage("rejected on request");
    for (int count = 0; count < 2; count++) {
      client.withIdempotencyKey("once").call(publisher, Publisher::publishInFollowUp);
    }

    assertThat(cluster.listMessages(TOPIC, String.class))
        .map(Message::getValue)
        .containsExactly("first", "second");
  }

  @Test
  void valueIsCopiedWhenItIsPublished() {
    client.call(publisher, Publisher::publishArticle);

    Message<Publisher.Article> message =
        cluster.listMessages(TOPIC, Publisher.Article.class).getFirst();
    assertThat(message.getValue()).isEqualTo(new Publisher.Article(publisher, List.of("early")));
    assertThat(message.getKey()).isEqualTo("p");
    assertThat(message.getTime()).isBetween(cluster.getTime().minusSeconds(5), cluster.getTime());
    assertThatThrownBy(() -> cluster.listMessages(TOPIC, String.class).getFirst().getValue())
        .hasMessageContaining("as a java.lang.String");
  }

  @Test
  void invalidArgumentsRejectTheEvent() {
    assertInvalid(() -> publishText("a/b", "k", ""), "topic must have 1 to 100");
    assertInvalid(() -> publishText(null, "k", ""), "but is null");
    assertInvalid(() -> publishText(TOPIC, null, ""), "key must have at most 256");
    assertInvalid(() -> publishText(TOPIC, "k".repeat(257), ""), "but has 257");
    assertInvalid(() -> publishText(TOPIC, "k", null), "it is null");
    assertInvalid(() -> publishPadding("k", 1, 1 << 20), "the limit is 1048576");
    assertInvalid(() -> publishPadding("k", 10_001, 0), "at most 10000 messages");
    assertInvalid(() -> client.call(publisher, Publisher::publishContext), "Tenure.getRef");
    assertInvalid(() -> subscribe(""), "subscription must have 1 to 100");
    assertInvalid(() -> client.subscribe(TOPIC, "s", int.class, _ -> {}), "wrapper class");
    assertInvalid(() -> subscriptions.createSubscription(TOPIC, "s", 0), "at least 1 MiB");
    assertThat(cluster.listMessages(TOPIC, Object.class)).isEmpty();

    publishText("a".repeat(100), "/\0".repeat(128), "");
    publishPadding("", 10_000, 0);
    assertThat(cluster.listMessages("a".repeat(100), String.class))
        .map(Message::getKey)
        .containsExactly("/\0".repeat(128));
    assertThat(cluster.listMessages(TOPIC, String.class)).hasSize(10_000);
  }

  @Test
  void onlyTheFirstSubscriptionGetsEarlierMessages() {
    publishText(TOPIC, "k", "early");
    cluster.runUntilSettled();
    subscriptions.createSubscription(TOPIC, "first");
    subscriptions.createSubscription(TOPIC, "second");
    publishText(TOPIC, "k", "late");

    subscribeUntilEmpty("first");
    assertThat(received).containsExactly("early", "late");
    received.clear();
    subscribeUntilEmpty("second");
    assertThat(received).containsExactly("late");
    assertNoMessageIsStored();
  }

  @Test
  void topicWithoutASubscriptionDiscardsItsOldestMessagesVisibly() {
    publishText(TOPIC, "k", "oldest");
    for (int count = 0; count < 20; count++) {
      publishPadding("k", 1, 1_000_000);
    }
    publishText(TOPIC, "k", "newest");
    cluster.runUntilSettled();

    Backlog backlog = subscriptions.listBacklogs().getFirst();
    assertThat(backlog.subscription()).isNull();
    assertThat(backlog.byteCount()).isLessThan(Topics.RETAINED_BYTES);
    assertThat(backlog.discardedCount()).isEqualTo(22 - backlog.messageCount());
    assertThat(cluster.getCounters())
        .containsEntry("topic.discarded_messages", backlog.discardedCount());
    subscribeUntilEmpty("s");
    assertThat(received).doesNotContain("oldest").endsWith("newest");
  }

  @Test
  void manyDiscardedMessagesAreDeletedAfterTheEventThatDisplacesThem() {
    publishPadding("k", 10_000, 1);
    for (int count = 0; count < 20; count++) {
      publishPadding("k", 1, 1_000_000);
    }
    cluster.runUntilSettled();

    assertThat(countStoredMessages())
        .isEqualTo(subscriptions.listBacklogs().getFirst().messageCount())
        .isLessThan(20);
  }

  private long countStoredMessages() {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getCounters().readGauges().get("store.message_records"))
        .max()
        .orElseThrow();
  }

  @Test
  void positionSurvivesTheSubscriberAndAPowerLoss() {
    publishText(TOPIC, "k", "first");
    subscribeUntilEmpty("s");
    publishText(TOPIC, "k", "second");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runUntilSettled();

    subscribeUntilEmpty("s");

    assertThat(received).containsExactly("first", "second");
  }

  @Test
  void subscriberOutlastsAnOutage() {
    subscribe("s");
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.runFor(Duration.ofMinutes(1));
    cluster.getNodes().forEach(SimulatedNode::restart);
    cluster.runFor(Duration.ofSeconds(5));

    publishText(TOPIC, "k", "after");

    cluster.runUntil(() -> received.contains("after"), "the message is delivered");
  }

  @Test
  void failedMessageIsRepeatedWithBackoffBeforeItsSuccessors() {
    List.of("a", "b", "c").forEach(text -> publishText(TOPIC, "k", text));
    List<String> failedIds = new ArrayList<>();
    client.subscribe(
        TOPIC,
        "s",
        String.class,
        message -> {
          if (message.getValue().equals("b") && failedIds.size() < 5) {
            failedIds.add(message.getId());
            throw new IOException("failed on request");
          }
          received.add(message.getValue());
        });

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(received).containsExactly("a");
    assertThat(failedIds).hasSize(4).containsOnly(failedIds.getFirst());
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(received).containsExactly("a", "b", "c");
  }

  @Test
  void fullBacklogRefusesPublishersAndLosesNothing() {
    subscriptions.createSubscription(TOPIC, "slow", 1);
    publishPadding("k", 2, 600_000);
    cluster.runUntilSettled();

    Outcome<?> outcome =
        cluster.await(client.submit(publisher, Publisher::publishNextNumber, List.of("k")));
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> {
              assertThat(refused.code()).isEqualTo(RefusalCode.STORAGE_FULL);
              assertThat(refused.reason()).contains("subscription 'slow' of topic 'news'");
            });
    assertThat(findBacklog("slow").usedPercent()).isGreaterThanOrEqualTo(100);
    publishText("other", "k", "unaffected");
    assertThat(client.call(publisher, Publisher::publishNextNumber, List.<String>of())).isOne();

    subscriptions.createSubscription(TOPIC, "slow", 100);
    publishText(TOPIC, "k", "accepted");
    subscriptions.createSubscription(TOPIC, "slow", 1);
    subscribeUntilEmpty("slow");
    publishText(TOPIC, "k", "accepted again");
    assertThat(received).hasSize(3).endsWith("accepted");
  }

  @Test
  void deletionDropsTheBacklogAndStopsTheSubscriber() {
    Subscription subscription =
        client.subscribe(
            TOPIC,
            "s",
            String.class,
            _ -> {
              throw new IOException("failed on request");
            });
    publishPadding("k", 10_000, 0);
    cluster.runUntilSettled();

    subscriptions.deleteSubscription(TOPIC, "s");

    assertThatThrownBy(() -> cluster.await(subscription.getTermination()))
        .hasRootCauseInstanceOf(SubscriptionException.class)
        .hasMessageContaining("subscription 's' of topic 'news' does not exist");
    assertThat(subscriptions.listBacklogs()).isEmpty();
    assertNoMessageIsStored();
    assertThatThrownBy(() -> subscriptions.deleteSubscription(TOPIC, "s"))
        .isInstanceOfSatisfying(
            SubscriptionException.class,
            exception -> assertThat(exception.isSubscriptionMissing()).isTrue());
  }

  @Test
  void closingTheClientStopsItsSubscribers() {
    CompletableFuture<Void> termination = subscribe("s").getTermination();

    client.close();

    assertThat(cluster.await(termination)).isNull();
  }

  @Test
  void numberOfSubscriptionsIsLimited() {
    for (int index = 0; index < Topics.MAX_SUBSCRIPTION_COUNT; index++) {
      subscriptions.createSubscription("t" + index, "s");
    }

    assertInvalid(() -> subscribe("s"), "at most 1000 subscriptions");
  }

  private void publishText(String topic, String key, String text) {
    client.call(publisher, Publisher::publishText, topic, key, text);
  }

  private void publishPadding(String key, int messageCount, int length) {
    client.call(publisher, Publisher::publishPadding, key, messageCount, length);
  }

  private Subscription subscribe(String name) {
    return client.subscribe(TOPIC, name, String.class, message -> received.add(message.getValue()));
  }

  private void subscribeUntilEmpty(String name) {
    try (Subscription _ = subscribe(name)) {
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(findBacklog(name).messageCount()).isZero();
    }
  }

  private Backlog findBacklog(String name) {
    return subscriptions.listBacklogs().stream()
        .filter(backlog -> name.equals(backlog.subscription()))
        .findFirst()
        .orElseThrow();
  }

  private void assertNoMessageIsStored() {
    cluster.checkInvariants();
    assertThat(cluster.getLoops())
        .flatMap(loop -> loop.getShardHost().getStores().values())
        .allMatch(store -> store.getUnitCount(SystemContexts.MESSAGES) == 0);
  }

  private static void assertInvalid(Runnable call, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(call::run)
        .withMessageContaining(expectedMessage);
  }
}
