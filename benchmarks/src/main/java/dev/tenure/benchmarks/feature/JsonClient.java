package dev.tenure.benchmarks.feature;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.benchmarks.scenario.ViolationException;
import dev.tenure.core.environment.Address;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.Role;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Calls the HTTP endpoint of a cluster's first node, over one persistent socket. The JDK's {@code
 * HttpClient} would add more to the latency of a small request than the endpoint does.
 */
final class JsonClient implements Closeable {
  private static final int TIMEOUT_MS = 30_000;

  private final String token;
  private final Socket socket;
  private final DataInputStream input;

  JsonClient(Path descriptorFile) throws IOException {
    ClusterDescriptor descriptor = ClusterDescriptor.read(descriptorFile);
    Path tokenFile = descriptor.credentialsDirectory().resolve(Role.CLIENT.getTokenFileName());
    token = Files.readString(tokenFile).strip();
    Address address = Objects.requireNonNull(descriptor.nodes().getFirst().httpAddress());
    socket = new Socket(address.host(), address.port());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(TIMEOUT_MS);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** Returns the part of a response's {@code body} that a JSON pointer selects. */
  static JsonNode selectMember(byte[] body, String pointer) {
    JsonNode response = JsonMapper.shared().readTree(body);
    if (response.at(pointer).isMissingNode()) {
      throw new ViolationException("the response has no member " + pointer + ": " + response);
    }
    return response.at(pointer);
  }

  byte[] encodeGet(String path) {
    return encodeRequest("GET", path, "");
  }

  byte[] encodeEmptyPost(String path) {
    return encodeRequest("POST", path, "");
  }

  byte[] encodePost(String path, Object argument, String... headers) {
    return encodeRequest(
        "POST", path, JsonMapper.shared().writeValueAsString(List.of(argument)), headers);
  }

  /** Returns the body of the response. */
  byte[] sendRequest(byte[] request) throws IOException {
    socket.getOutputStream().write(request);
    int contentLength = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] header = line.split(":", 2);
      if (header[0].equalsIgnoreCase("Content-Length")) {
        contentLength = Integer.parseInt(header[1].strip());
      }
    }
    byte[] body = new byte[contentLength];
    input.readFully(body);
    return body;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private byte[] encodeRequest(String method, String path, String body, String... headers) {
    StringJoiner lines =
        new StringJoiner("\r\n")
            .add(method + " /v1/" + path + " HTTP/1.1")
            .add("Host: localhost")
            .add("Authorization: Bearer " + token)
            .add("Content-Length: " + body.getBytes(UTF_8).length);
    List.of(headers).forEach(lines::add);
    return lines.add("").add(body).toString().getBytes(UTF_8);
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.readUnsignedByte(); next != '\n'; next = input.readUnsignedByte()) {
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
