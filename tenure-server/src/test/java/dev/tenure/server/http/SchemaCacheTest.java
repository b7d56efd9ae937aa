package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SchemaCacheTest {
  private final PinnedSchema local = new PinnedSchema(new VersionPin(1), Schema.of(List.of()));
  private final PinnedSchema remote = new PinnedSchema(new VersionPin(2), Schema.of(List.of()));
  private final SchemaCache cache = new SchemaCache(() -> local, (_, _, _) -> remote);
  private final long pastDeadlineNs = System.nanoTime() - 1;

  @Test
  void returnsCachedSchemasAfterTheDeadline() {
    cache.refreshSchema(remote.pin(), 0, System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
    assertThat(cache.refreshSchema(remote.pin(), 0, pastDeadlineNs)).isSameAs(remote);
    assertThat(cache.refreshSchema(local.pin(), 0, pastDeadlineNs)).isSameAs(local);
    assertThat(cache.getSchema()).isSameAs(local);
  }

  @Test
  void fetchesNothingAfterTheDeadline() {
    assertThatThrownBy(() -> cache.refreshSchema(remote.pin(), 0, pastDeadlineNs))
        .isInstanceOf(HttpException.class)
        .hasMessageContaining("timed out");
    assertThat(cache.getSchema()).isSameAs(local);
  }
}
