package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.request.Caller;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonBufferTest {
  private static final byte[] CHUNK = new byte[5000];

  private final HttpCapacity capacity = new HttpCapacity();
  private final RouteRequest request =
      new RouteRequest(
          List.of(), RequestTarget.parse("/"), EmptyHttpHeaders.INSTANCE, Caller.SHARED, capacity);

  @Test
  void jsonIsKeptAndCountedUntilTheRequestEnds() throws IOException {
    limitPermits(3 * CHUNK.length);

    assertThat(((RouteResponse.Chunks) createBody(3)).chunks()).hasDimensions(3, CHUNK.length);
    assertThat(capacity.jsonBytePermits.availablePermits()).isZero();
    request.releaseCapacity();
    assertThat(capacity.jsonBytePermits.availablePermits()).isEqualTo(3 * CHUNK.length);
  }

  @Test
  void jsonBeyondTheCapacityIsStreamedAndHoldsNone() throws IOException {
    limitPermits(3 * CHUNK.length);

    assertThat(((RouteResponse.Stream) createBody(5)).length()).isEqualTo(5L * CHUNK.length);
    assertThat(capacity.jsonBytePermits.availablePermits()).isEqualTo(3 * CHUNK.length);
    request.releaseCapacity();
    assertThat(capacity.jsonBytePermits.availablePermits()).isEqualTo(3 * CHUNK.length);
  }

  @Test
  void smallJsonNeedsNoCapacity() throws IOException {
    limitPermits(0);

    assertThat(createBody(1)).isInstanceOf(RouteResponse.Chunks.class);
  }

  private void limitPermits(int byteCount) {
    capacity.jsonBytePermits.drainPermits();
    capacity.jsonBytePermits.release(byteCount);
  }

  private RouteResponse.Body createBody(int chunkCount) throws IOException {
    return JsonBuffer.createBody(
        request,
        output -> {
          for (int index = 0; index < chunkCount; index++) {
            output.write(CHUNK);
          }
        });
  }
}
