package dev.tenure.instrument;

import static org.junit.jupiter.api.Assertions.assertTimeout;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Events wait while a node creates the runner of a new version. */
class LargeApplicationTest {
  @Test
  void runnerOfManyMutuallyRecursiveClassesIsCreatedWithinTheDeadline() {
    String members =
        IntStream.range(0, 300)
            .mapToObj(index ->
                "@Context static class Item%d { @Id final String id = null; Object note; }"
                    .formatted(index))
            .collect(Collectors.joining());
    ApplicationCode code =
        ApplicationLoader.loadClassFiles(
            SourceCompiler.compileSource(SourceCompiler.wrapMembers(members)));

    assertTimeout(Duration.ofSeconds(10), () -> new ApplicationRunner(code));
  }
}
