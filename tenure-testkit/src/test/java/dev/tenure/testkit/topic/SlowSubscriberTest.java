package dev.tenure.testkit.topic;

import static dev.tenure.testkit.topic.Publisher.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TenureTest(value = Publisher.class, isBalancerEnabled = false)
class SlowSubscriberTest {
  private static final int MESSAGE_COUNT = 4;
  private static final int MESSAGE_BYTES = 900_000;

  /** A batch takes longer than a resend's delay, than a request's timeout, or than its lease. */
  @ParameterizedTest
  @ValueSource(ints = {6, 9, 15})
  void eachBatchIsSentOnceAndHandled(int transferSeconds, SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Publisher> publisher = client.create(Publisher::new, "p");
    client.getSubscriptions().createSubscription(TOPIC, "s");
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      client.call(publisher, Publisher::publishPadding, "k", 1, MESSAGE_BYTES);
    }
    cluster.runUntilSettled();
    cluster.getNetwork().limitBandwidth(MESSAGE_BYTES / transferSeconds);
    List<String> ids = new ArrayList<>();

    client.subscribe(TOPIC, "s", String.class, message -> ids.add(message.getId()));
    cluster.runFor(Duration.ofSeconds((MESSAGE_COUNT + 1L) * transferSeconds));

    assertThat(ids).hasSize(MESSAGE_COUNT).doesNotHaveDuplicates();
  }
}
