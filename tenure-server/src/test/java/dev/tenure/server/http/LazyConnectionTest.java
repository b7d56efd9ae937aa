package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.client.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LazyConnectionTest {
  @Test
  @Timeout(60)
  void nodeThatHasNotJoinedRefusesARequestFiveSecondsAfterItsArrival() {
    CompletableFuture<Connection> joining = new CompletableFuture<>();
    LazyConnection connection = new LazyConnection(joining::join);
    long receivedNs = System.nanoTime() - TimeUnit.SECONDS.toNanos(5);

    assertThatThrownBy(() -> connection.runWhenOpen(receivedNs, _ -> {}))
        .isInstanceOfSatisfying(
            HttpException.class,
            failure -> assertThat(failure.toResponse().status()).isEqualTo(HttpStatus.BAD_GATEWAY))
        .hasMessageContaining("has not reached its cluster");
    joining.cancel(false);
  }
}
