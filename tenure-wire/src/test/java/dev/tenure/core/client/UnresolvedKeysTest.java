package dev.tenure.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.request.RequestId;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UnresolvedKeysTest {
  @Test
  void keyIsEvictedOnlyOnceItIsIdle() {
    UnresolvedKeys keys = new UnresolvedKeys();
    for (int index = 0; index < 40_000; index++) {
      keys.addCall(createId(index), 0, 0, /* wasSent= */ true);
    }
    assertThat(keys.findFirstEpoch(createId(0), 0)).isEqualTo(9);

    long laterNs = Duration.ofHours(1).toNanos();
    keys.addCall(createId(40_000), laterNs, laterNs, /* wasSent= */ true);
    assertThat(keys.findFirstEpoch(createId(0), 0)).isNull();
  }

  private static RequestId createId(int index) {
    return new RequestId(0, new UUID(0, index), 1, 9);
  }
}
