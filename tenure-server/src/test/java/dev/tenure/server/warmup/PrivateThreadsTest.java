package dev.tenure.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class PrivateThreadsTest {
  private static final Logger LOG = LoggerFactory.getLogger(PrivateThreadsTest.class);

  @Test
  void uncaughtExceptionOfAChildThreadInterruptsTheTask() {
    IllegalStateException failure = new IllegalStateException("expected failure");

    assertThatThrownBy(() ->
            PrivateThreads.runAndWait(_ -> {
              Thread.ofPlatform()
                  .start(() -> {
                    throw failure;
                  });
              new CountDownLatch(1).await();
              return 0;
            }))
        .hasCauseReference(failure);
  }

  @Test
  void onlyTheOutputOfOtherThreadsIsLogged() throws InterruptedException {
    PrintStream standardError = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, StandardCharsets.UTF_8));
    Thread otherThread = Thread.ofPlatform().unstarted(() -> LOG.warn("real message"));
    try {
      Thread lateThread =
          PrivateThreads.runAndWait(_ -> {
            Thread.ofPlatform().start(() -> LOG.warn("private message")).join();
            otherThread.start();
            otherThread.join();
            return Thread.ofPlatform().unstarted(() -> LOG.warn("late private message"));
          });
      lateThread.start();
      lateThread.join();
    } finally {
      System.setErr(standardError);
    }

    assertThat(output.toString(StandardCharsets.UTF_8))
        .contains("real message")
        .doesNotContain("private message");
  }
}
