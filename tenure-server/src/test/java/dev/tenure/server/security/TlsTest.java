package dev.tenure.server.security;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.server.local.PortReservations;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.LoopMesh;
import dev.tenure.transport.Role;
import dev.tenure.transport.TcpNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  private static final List<String> HOSTS = List.of("127.0.0.1");
  private static final String ANSWER = "answer";

  @AutoClose private final EventLoop loop = new EventLoop("test-loop", Throwable::printStackTrace);
  @TempDir Path clusterFiles;
  @TempDir Path callerFiles;

  @BeforeEach
  void createClusterCredentials() throws IOException {
    CredentialsGenerator.createCredentials(clusterFiles, HOSTS);
  }

  @Test
  void servesClientWithOnlyItsTokenAndCaCertificate() throws Exception {
    copyToCaller("client.token", "ca.crt");
    assertThat(callNode(Role.CLIENT)).isEqualTo(ANSWER);
  }

  @Test
  void secondLoopEchoesALargeRequestOnTheSharedConnection() throws Exception {
    Address address = PortReservations.reserveAddress(clusterFiles);
    Credentials credentials = Credentials.load(clusterFiles, Role.NODE);
    LoopMesh mesh = new LoopMesh(2);
    byte[] request = new byte[3_000_000];
    new Random(1).nextBytes(request);
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    try (EventLoop secondLoop = new EventLoop("test-loop", reply::completeExceptionally)) {
      TcpNetwork first = mesh.createNetwork(loop, address, credentials, new Counters());
      TcpNetwork second =
          mesh.createNetwork(secondLoop, address.withLoop(1), credentials, new Counters());
      second.registerHandler(
          Channel.CLIENT,
          (sender, reader) ->
              second.send(sender, Channel.CLIENT, writer -> writer.writeBytes(reader.readBytes())));
      first.listen(address);
      TcpNetwork client =
          TcpNetwork.createForClient(
              loop, Credentials.load(clusterFiles, Role.CLIENT), new Counters());
      client.registerHandler(Channel.CLIENT, (_, reader) -> reply.complete(reader.readBytes()));
      loop.execute(() ->
          client.send(address.withLoop(1), Channel.CLIENT, writer -> writer.writeBytes(request)));

      assertThat(reply.get(30, TimeUnit.SECONDS)).isEqualTo(request);
    }
  }

  @Test
  void servesNodeWhoseCertificatePredatesReissue() throws Exception {
    copyToCaller("client.token", "admin.token", "node.token", "ca.crt", "node.crt", "node.key");
    CredentialsGenerator.createCredentials(clusterFiles, List.of("127.0.0.1", "localhost"));
    assertThat(callNode(Role.NODE)).isEqualTo(ANSWER);
  }

  @Test
  void rejectsNodeWithValidTokensAndForeignCertificate() throws Exception {
    CredentialsGenerator.createCredentials(callerFiles, HOSTS);
    copyToCaller("client.token", "admin.token", "node.token", "ca.crt");
    assertThat(callNode(Role.NODE)).contains("the NODE role requires a certificate");
  }

  @Test
  void rejectsNodeWhoseClientTokenNoClientHas() throws Exception {
    CredentialsGenerator.createCredentials(callerFiles, List.of());
    copyToCaller("admin.token", "node.token", "ca.crt", "node.crt", "node.key");
    assertThat(callNode(Role.NODE)).contains("invalid credentials", "client.token");
  }

  @Test
  void nodeRejectsItsOwnCertificateFromAnotherAuthority() throws Exception {
    Address address = new Address("127.0.0.1", 7400);
    CredentialsGenerator.createCredentials(callerFiles, HOSTS);
    Credentials.load(callerFiles, Role.NODE).verifyOwnCertificate(address);
    copyToCaller("ca.crt");
    assertThatThrownBy(() -> Credentials.load(callerFiles, Role.NODE).verifyOwnCertificate(address))
        .hasMessageContaining("clients would reject node.crt");
  }

  @Test
  void rejectsClientTokenAsAdminToken() throws Exception {
    copyToCaller("client.token", "ca.crt");
    Files.move(callerFiles.resolve("client.token"), callerFiles.resolve("admin.token"));
    assertThat(callNode(Role.ADMIN)).contains("invalid credentials");
  }

  @Test
  void rejectsPlaintextClient() throws Exception {
    copyToCaller("client.token");
    assertThat(callNode(Role.CLIENT)).contains("TLS", "ca.crt");
  }

  @Test
  void clientRejectsNodeOfAnotherAuthority() throws Exception {
    CredentialsGenerator.createCredentials(callerFiles, HOSTS);
    copyToCaller("client.token");
    assertThat(callNode(Role.CLIENT)).contains("TLS failed", "PKIX");
  }

  @Test
  void clientRejectsCertificateForAnotherHost() throws Exception {
    Files.delete(clusterFiles.resolve("node.crt"));
    Files.delete(clusterFiles.resolve("node.key"));
    CredentialsGenerator.createCredentials(clusterFiles, List.of("other.invalid"));
    copyToCaller("client.token", "ca.crt");
    assertThat(callNode(Role.CLIENT)).contains("No subject alternative names matching");
  }

  @Test
  void keepsSecretsFromOtherUsers() throws IOException {
    for (String name : List.of("client.token", "admin.token", "node.token", "node.key", "ca.key")) {
      assertThat(Files.getPosixFilePermissions(clusterFiles.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void refusesHostWithPort() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> CredentialsGenerator.createCredentials(callerFiles, List.of("localhost:7400")))
        .withMessageContaining("without a port");
    assertThat(callerFiles.resolve("ca.crt")).doesNotExist();
  }

  private void copyToCaller(String... names) throws IOException {
    for (String name : names) {
      Files.copy(clusterFiles.resolve(name), callerFiles.resolve(name), REPLACE_EXISTING);
    }
  }

  /** Starts a node and calls it. Returns its answer, or the reason that the handshake failed. */
  private String callNode(Role role) throws Exception {
    Address address = PortReservations.reserveAddress(clusterFiles);
    TcpNetwork node =
        TcpNetwork.createForNode(
            loop, address, Credentials.load(clusterFiles, Role.NODE), new Counters());
    node.registerHandler(
        Channel.ROUTING,
        (sender, _) -> node.send(sender, Channel.ROUTING, writer -> writer.writeString(ANSWER)));
    node.listen(address);

    Credentials credentials = Credentials.load(callerFiles, role);
    TcpNetwork caller =
        role == Role.NODE
            ? TcpNetwork.createForNode(
                loop, PortReservations.reserveAddress(callerFiles), credentials, new Counters())
            : TcpNetwork.createForClient(loop, credentials, new Counters());
    CompletableFuture<String> result = new CompletableFuture<>();
    caller.setRejectionListener((_, reason) -> result.complete(reason));
    caller.registerHandler(Channel.ROUTING, (_, reader) -> result.complete(reader.readString()));
    loop.execute(() -> caller.send(address, Channel.ROUTING, _ -> {}));
    return result.get(30, TimeUnit.SECONDS);
  }
}
