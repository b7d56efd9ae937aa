package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.client.WatchListener;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

@TenureTest(WatchedExceptionTest.class)
class WatchedExceptionTest {
  public static class WaitingException extends RuntimeException {
    private final int position;

    WaitingException(int position, String reason) {
      super("not admitted", new IllegalStateException(reason));
      this.position = position;
    }
  }

  @Context
  public static class Ticket {
    @Id private final String id;
    private int position = 9;
    private String reason = "full";
    private boolean isCheckedTwice;

    public Ticket(String id) {
      this.id = id;
    }

    public void update(int newPosition, String newReason) {
      position = newPosition;
      reason = newReason;
      isCheckedTwice = !isCheckedTwice;
    }

    public String getSeat() {
      return isCheckedTwice ? checkSeat() + id : checkSeat();
    }

    private String checkSeat() {
      throw new WaitingException(position, reason);
    }
  }

  @Test
  void changedFieldOrCauseIsReportedAndChangedFramesAreNot(SimulatedCluster cluster) {
    TenureClient client = cluster.getClient();
    Ref<Ticket> ticket = client.create(Ticket::new, "t");
    List<String> reports = new ArrayList<>();
    client.watch(
        ticket,
        Ticket::getSeat,
        new WatchListener<String>() {
          @Override
          public void onValue(String seat) {
            reports.add(seat);
          }

          @Override
          public void onFailure(Throwable failure) {
            reports.add(((WaitingException) failure).position + failure.getCause().getMessage());
          }
        });

    for (String state : List.of("9full", "4full", "4closed")) {
      cluster.runFor(Duration.ofSeconds(2));
      client.call(ticket, Ticket::update, state.charAt(0) - '0', state.substring(1));
    }
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(reports).containsExactly("9full", "4full", "4closed");
  }
}
