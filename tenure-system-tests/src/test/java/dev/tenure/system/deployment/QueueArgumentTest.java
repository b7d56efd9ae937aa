package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A queue that is not FIFO keeps its discipline in an argument or result, or is refused. */
class QueueArgumentTest {
  private static final String LIFO_QUEUE =
      "Collections.asLifoQueue(new ArrayDeque<>(List.of(1, 5, 3)))";

  private final CompiledVersion version;
  private final SimulatedCluster cluster;

  QueueArgumentTest(@TempDir Path directory) {
    version =
        new CompiledVersion(
            directory,
            "",
            """
            Queue<Integer> jobs;
            public void setJobs(Queue<Integer> jobs) { this.jobs = jobs; }
            public List<Integer> drainJobs() { jobs.add(2); return java.util.stream.Stream.generate(jobs::poll).limit(4).toList(); }
            public String formatJobs(Collection<Integer> jobs) { return jobs.toString(); }
            public Queue<Integer> createStack() { return %s; }
            """
                .formatted(LIFO_QUEUE),
            "");
    cluster = version.startCluster(1);
  }

  @Test
  void concurrentQueuesKeepTheirDiscipline() {
    version.call(
        cluster, "setJobs, new java.util.concurrent.PriorityBlockingQueue<>(List.of(1, 5, 3))");
    assertThat(version.call(cluster, "drainJobs")).hasToString("[1, 2, 3, 5]");

    version.call(
        cluster, "setJobs, new java.util.concurrent.LinkedBlockingQueue<>(List.of(1, 5, 3))");
    assertThat(version.call(cluster, "drainJobs")).hasToString("[1, 5, 3, 2]");
  }

  @Test
  void lifoQueueIsRefusedOnlyWhereAQueueIsDeclared() {
    assertThat(version.call(cluster, "formatJobs, " + LIFO_QUEUE)).isEqualTo("[1, 5, 3]");
    assertThatThrownBy(() -> version.call(cluster, "setJobs, " + LIFO_QUEUE))
        .hasMessageContaining("its copy would be a FIFO queue");
    assertThatThrownBy(() -> version.call(cluster, "createStack"))
        .hasMessageContaining("its copy would be a FIFO queue");
  }
}
