package dev.tenure.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DryRunClusterTest {
  @Context
  public static class Item {
    @Id private final String id;

    public Item(String id) {
      this.id = id;
    }

    public int getIdLength() {
      return id.length();
    }
  }

  @Test
  void answersTheEventsOfARealClient() throws IOException {
    try (DryRunCluster cluster = new DryRunCluster();
        TenureClient client = cluster.connectClient()) {
      assertThat(client.submit(Ref.of(Item.class, "a"), Item::getIdLength).join())
          .isInstanceOfAny(Outcome.Committed.class, Outcome.Rejected.class);
    }
  }
}
