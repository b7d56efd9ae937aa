package dev.tenure.benchmarks.tarantool;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.msgpack.core.MessageBufferPacker;
import org.msgpack.core.MessagePack;
import org.msgpack.core.MessagePackException;
import org.msgpack.core.MessagePacker;
import org.msgpack.core.MessageUnpacker;
import org.msgpack.value.Value;
import org.msgpack.value.ValueFactory;

/** A loopback connection that speaks Tarantool's binary protocol. One thread uses it at a time. */
final class TarantoolConnection implements Closeable {
  /** One call per request has a fifth of the peak rate. See journal/peers.md. */
  private static final int MAX_REQUESTS_PER_CALL = 100;

  private static final int GREETING_LENGTH = 128;
  private static final int READ_TIMEOUT_MS = 30_000;
  private static final int TYPE_CALL = 0x0a;
  private static final Value KEY_TYPE = ValueFactory.newInteger(0x00);
  private static final Value KEY_SYNC = ValueFactory.newInteger(0x01);
  private static final Value KEY_ARGUMENTS = ValueFactory.newInteger(0x21);
  private static final Value KEY_FUNCTION = ValueFactory.newInteger(0x22);
  private static final Value KEY_DATA = ValueFactory.newInteger(0x30);

  private final Socket socket;
  private final MessagePacker output;
  private final MessageUnpacker input;
  private final MessageBufferPacker packet = MessagePack.newDefaultBufferPacker();

  TarantoolConnection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MS);
    socket.getInputStream().readNBytes(GREETING_LENGTH);
    output = MessagePack.newDefaultPacker(socket.getOutputStream());
    input = MessagePack.newDefaultUnpacker(socket.getInputStream());
  }

  /**
   * Passes {@code requests}, each a list of words, to {@code function} in pipelined calls, and
   * returns one reply for each.
   */
  List<Value> callFunction(String function, List<List<String>> requests) throws IOException {
    for (int start = 0; start < requests.size(); start += MAX_REQUESTS_PER_CALL) {
      writeCall(
          function,
          start,
          requests.subList(start, Math.min(requests.size(), start + MAX_REQUESTS_PER_CALL)));
    }
    output.flush();
    Value[] replies = new Value[requests.size()];
    try {
      for (int start = 0; start < requests.size(); start += MAX_REQUESTS_PER_CALL) {
        readResponse(replies);
      }
    } catch (MessagePackException e) {
      throw new IOException("the response of " + function + " is truncated or invalid", e);
    }
    return Arrays.asList(replies);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** Responses arrive in any order, so the sync field carries {@code firstIndex}. */
  private void writeCall(String function, int firstIndex, List<List<String>> requests)
      throws IOException {
    packet.clear();
    packet
        .packMapHeader(2)
        .packValue(KEY_TYPE)
        .packInt(TYPE_CALL)
        .packValue(KEY_SYNC)
        .packInt(firstIndex);
    packet.packMapHeader(2).packValue(KEY_FUNCTION).packString(function).packValue(KEY_ARGUMENTS);
    packet.packArrayHeader(1).packArrayHeader(requests.stream().mapToInt(List::size).sum());
    for (List<String> request : requests) {
      for (String word : request) {
        packet.packString(word);
      }
    }
    byte[] bytes = packet.toByteArray();
    output.packInt(bytes.length).writePayload(bytes);
  }

  private void readResponse(Value[] replies) throws IOException {
    input.skipValue(); // The length of the packet.
    Map<Value, Value> header = input.unpackValue().asMapValue().map();
    Map<Value, Value> body = input.unpackValue().asMapValue().map();
    if (requireNonNull(header.get(KEY_TYPE)).asIntegerValue().asInt() != 0) {
      throw new IOException("a Tarantool call failed: " + body);
    }
    int index = requireNonNull(header.get(KEY_SYNC)).asIntegerValue().asInt();
    for (Value reply : requireNonNull(body.get(KEY_DATA)).asArrayValue().get(0).asArrayValue()) {
      replies[index++] = reply;
    }
  }
}
