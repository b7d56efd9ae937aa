package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the timeouts of a connection, and pauses of its thread, in virtual time. */
class HttpConnectionTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final HttpCapacity capacity = new HttpCapacity();
  private PauseDetector pauses;
  private RouteTable routes;
  private String request;

  @BeforeEach
  void createRoutes(@TempDir Path credentials) throws IOException {
    CredentialsGenerator.createCredentials(credentials, List.of());
    String token = Files.readString(credentials.resolve(Role.CLIENT.getTokenFileName())).strip();
    request = RawConnection.formatPost("/run", token, "[1]");
    routes = new RouteTable(Credentials.load(credentials, Role.NODE));
    routes.addRoute("POST", "/run", Access.CLIENT, _ -> RouteResponse.ofText(HttpStatus.OK, ""));
    channel.freezeTime();
    pauses = new PauseDetector(channel.eventLoop());
    pauses.start();
    channel.runPendingTasks();
  }

  @Test
  void unfinishedBodyIsAnsweredAtItsTimeoutAndReleasesItsBytes() {
    int permitCount = capacity.requestBytePermits.availablePermits();
    acceptConnection();
    receiveText(request.substring(0, request.length() - 1));
    runFor(29_000);
    assertThat(channel.outboundMessages()).isEmpty();

    runFor(1_000);
    assertClosedWithStatus(408);
    assertThat(capacity.requestBytePermits.availablePermits()).isEqualTo(permitCount);
  }

  @Test
  void requestThatWaitedThroughAPauseOnAnOpenConnectionIsRefused() {
    acceptConnection();
    channel.advanceTimeBy(9, MINUTES);
    receiveText(request);
    assertClosedWithStatus(502);
  }

  @Test
  void requestThatWaitedThroughAPauseInTheBacklogIsRefused() {
    channel.advanceTimeBy(9, MINUTES);
    runFor(100);
    acceptConnection();
    runFor(5_000);
    receiveText(request);
    assertClosedWithStatus(502);
  }

  @Test
  void onlyALongPauseAndItsRecoveryAffectConnections() {
    long acceptedNs = pauses.getNowNs();
    channel.advanceTimeBy(25_000, MILLISECONDS);
    runFor(60_000);
    assertThat(pauses.hasPausedSince(acceptedNs)).isFalse();

    channel.advanceTimeBy(9, MINUTES);
    runFor(500);
    assertThat(pauses.hasPausedSince(acceptedNs)).isTrue();
    assertThat(pauses.hasPausedSince(pauses.getNowNs())).isFalse();
  }

  private void acceptConnection() {
    RequestDecoder decoder = new RequestDecoder();
    channel
        .pipeline()
        .addLast(decoder, new HttpConnection(channel, decoder, routes, capacity, pauses))
        .fireChannelActive();
  }

  private void receiveText(String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
  }

  private void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
      channel.advanceTimeBy(5, MILLISECONDS);
      channel.runPendingTasks();
    }
  }

  private void assertClosedWithStatus(int expectedStatus) {
    HttpResponse response = channel.readOutbound();
    assertThat(response).isNotNull();
    assertThat(response.status().code()).isEqualTo(expectedStatus);
    assertThat(response.headers().get("Connection")).isEqualTo("close");
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isFalse();
  }
}
