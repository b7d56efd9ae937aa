package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.client.Completion;
import org.junit.jupiter.api.Test;

class ReadSubmitterTest {
  @Test
  void readWhoseResultIsAlwaysLateIsRefused() {
    ReadSubmitter submitter =
        _ -> new Completion(Completion.Status.COMMITTED, null, 1, new byte[0]);

    assertThatThrownBy(() -> submitter.runRead(0, new byte[1]))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("did not arrive in time");
  }
}
