package dev.tenure.core.refusal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.RefusalCode;
import org.junit.jupiter.api.Test;

class RefusalTest {
  @Test
  void encodingKeepsEveryComponent() {
    Refusal refusal = new Refusal(RefusalCause.STALE_APPLICATION, "stale: größe", 250, -7);
    assertThat(Refusal.decode(refusal.encode())).isEqualTo(refusal);
  }

  @Test
  void reasonOfFormat4DecodesWithoutCause() {
    Refusal refusal = Refusal.decode("overloaded: shard 3".getBytes(UTF_8));
    assertThat(refusal.reason()).isEqualTo("overloaded: shard 3");
    assertThat(refusal.getCode()).isEqualTo(RefusalCode.UNSPECIFIED);
  }
}
