package dev.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.commit.ShardMessage;
import dev.tenure.core.flow.SendWindow;
import dev.tenure.core.shard.ScriptedCluster.Call;
import dev.tenure.core.unit.ContextKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A send window belongs to its node, and so outlives the terms that use it. */
class SendWindowLeakTest {
  private final ScriptedCluster cluster = new ScriptedCluster(64, ProtocolOptions.DEFAULT);
  private final ContextKey contended = cluster.createContext(1, 2);

  @Test
  void endOfATermFreesTheSendWindowOfItsHandDowns() {
    submitIncrements(10).forEach(Call::awaitResult);
    cluster.holdMessages(0, 1, ShardMessage.HandDown.class);
    submitIncrements(100);
    cluster.clock.runFor(50);
    ScriptedLeader deposed = cluster.replaceLeader(0, false);
    SendWindow window = deposed.host.links.getHandDownWindow(1);
    assertThat(window.isFull()).isTrue();

    deposed.stateMachine.onLeadershipLost();
    cluster.clock.runFor(1);

    assertThat(window.isFull()).isFalse();
  }

  private List<Call> submitIncrements(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> cluster.submitEvent(0, run -> run.incrementField(contended, 0)))
        .toList();
  }
}
