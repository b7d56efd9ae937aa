package dev.tenure.server.http;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Measures the JSON of an outcome, and keeps it for as long as the request obtains the capacity.
 * JSON that was not kept is produced again as the client reads it.
 */
final class JsonBuffer extends OutputStream {
  /** Bounds the time of a conversion, since two encoded bytes can stand for a large object. */
  private static final int MAX_JSON_BYTES = 64 << 20;

  private final RouteRequest request;
  private final List<byte[]> chunks = new ArrayList<>();
  private int length;
  private boolean isDiscarded;

  private JsonBuffer(RouteRequest request) {
    this.request = request;
  }

  /** Runs {@code producer} to its end, so that any failure precedes the response's status. */
  static RouteResponse.Body createBody(RouteRequest request, RouteResponse.Producer producer)
      throws IOException {
    JsonBuffer buffer = new JsonBuffer(request);
    producer.writeTo(buffer);
    return buffer.isDiscarded
        ? new RouteResponse.Stream(buffer.length, producer)
        : new RouteResponse.Chunks(buffer.chunks.toArray(byte[][]::new));
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    if (count > MAX_JSON_BYTES - length) {
      throw new IOException("the JSON exceeds the limit of " + MAX_JSON_BYTES + " bytes");
    }
    length += count;
    if (!isDiscarded && request.tryReserveJsonBytes(length)) {
      chunks.add(Arrays.copyOfRange(bytes, offset, offset + count));
    } else if (!isDiscarded) {
      isDiscarded = true;
      chunks.clear();
      request.releaseJsonBytes();
    }
  }
}
