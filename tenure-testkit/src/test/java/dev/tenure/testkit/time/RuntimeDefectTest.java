package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.execution.DeadLetter;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An exception of the runtime's own code ends the event that it plans, and not the node. */
class RuntimeDefectTest {
  private static final String REASON = "internal error: java.lang.IllegalStateException: defect";

  @Context
  public static class Tally {
    @Id final String id;
    private int count;

    public Tally(String id) {
      this.id = id;
    }

    public void sendIncrement() {
      Tenure.sendEvent(Tenure.getRef(this), Tally::incrementCount);
    }

    public int incrementCount() {
      return ++count;
    }
  }

  private final class DefectiveRunner implements EventRunner {
    private final EventRunner runner =
        new ApplicationRunner(ApplicationLoader.loadClasses(Tally.class));

    @Override
    public RunResult runEvent(EventInput input, StateView view) {
      if (input.origin() == failingOrigin) {
        throw new IllegalStateException("defect");
      }
      return runner.runEvent(input, view);
    }

    @Override
    public @Nullable ContextKey findDominator(EventInput input, StateView view) {
      return runner.findDominator(input, view);
    }
  }

  private EventInput.@Nullable Origin failingOrigin;
  private final SimulatedCluster cluster = SimulatedCluster.builder(DefectiveRunner::new).start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Tally> tally = client.create(Tally::new, "tally");

  @Test
  void followUpBecomesADeadLetter() {
    failingOrigin = EventInput.Origin.FOLLOW_UP;

    client.call(tally, Tally::sendIncrement);

    assertThat(cluster.listDeadLetters()).extracting(DeadLetter::reason).containsExactly(REASON);
    assertThat(client.call(tally, Tally::incrementCount)).isOne();
  }

  @Test
  void requestIsRefused() {
    failingOrigin = EventInput.Origin.CLIENT;

    assertThatThrownBy(() -> client.call(tally, Tally::incrementCount))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(REASON);
  }
}
