package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/** An HTTP connection to loopback whose bytes a test controls. */
final class RawConnection implements AutoCloseable {
  record Response(int status, String body) {}

  private final Socket socket;
  private final InputStream input;

  RawConnection(int port) throws IOException {
    this(new Socket(), port);
  }

  RawConnection(Socket unconnectedSocket, int port) throws IOException {
    socket = unconnectedSocket;
    socket.setReceiveBufferSize(32 << 10);
    socket.setSoTimeout(30_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    input = new BufferedInputStream(socket.getInputStream());
  }

  static String formatPost(String path, String token, String body) {
    return "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, token, body.length(), body);
  }

  RawConnection sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    return this;
  }

  RawConnection endOutput() throws IOException {
    socket.shutdownOutput();
    return this;
  }

  Response readResponse() throws IOException {
    int status = Integer.parseInt(readLine().substring(9, 12));
    int length = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.startsWith("Content-Length: ")) {
        length = Integer.parseInt(line.substring(line.indexOf(' ') + 1));
      }
    }
    return new Response(status, new String(input.readNBytes(length), ISO_8859_1));
  }

  /** Returns whether an unread byte of a response has arrived. */
  boolean hasResponse() throws IOException {
    return input.available() > 0;
  }

  /** Waits for the first byte of a response, and leaves it unread. */
  void awaitResponse() throws IOException {
    input.mark(1);
    input.read();
    input.reset();
  }

  String readToEnd() throws IOException {
    return new String(input.readAllBytes(), ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the connection ended after '" + line + "'");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
