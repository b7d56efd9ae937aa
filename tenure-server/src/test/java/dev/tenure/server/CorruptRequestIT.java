package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Channel;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.MethodReferences;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.transport.EventLoop;
import dev.tenure.transport.Role;
import dev.tenure.transport.TcpNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An exception in a message handler stops a node, so no request of a client may cause one. */
class CorruptRequestIT {
  private static final int SHARD_COUNT = 2;
  private static final int BATCH_COUNT = 50;
  private static final int BATCH_SIZE = 100;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir Path directory;

  @Test
  void nodeSurvivesRequestsWithRandomlyCorruptedFields() throws Exception {
    LaunchSettings settings = LaunchSettings.of(1, TestApplication.writeJar(directory));
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      MethodModel deposit =
          MethodReferences.createModel(Account.class.getMethod("deposit", long.class));
      Ref<Account> target = client.create(Account::new, "a");
      sendCorruptRequests(
          cluster, Invocation.ofCall(target, deposit, new Object[] {1L}, null).encode());

      Ref<Account> account = client.create(Account::new, "unaffected");
      assertThat(client.call(account, Account::deposit, 1L)).isEqualTo(1);
    }
  }

  private void sendCorruptRequests(LocalCluster cluster, byte[] payload) throws Exception {
    Address node = cluster.getNode(0).getAddress();
    Semaphore replies = new Semaphore(0);
    try (EventLoop loop = new EventLoop("test-loop", Throwable::printStackTrace)) {
      TcpNetwork network =
          TcpNetwork.createForClient(
              loop, cluster.getDescriptor().loadCredentials(Role.CLIENT), new Counters());
      network.registerHandler(Channel.CLIENT, (_, _) -> replies.release());
      for (int batch = 0; batch < BATCH_COUNT; batch++) {
        for (int index = 0; index < BATCH_SIZE; index++) {
          Request request = createCorruptRequest(payload);
          loop.execute(() -> network.send(node, Channel.CLIENT, request));
        }
        assertThat(replies.tryAcquire(BATCH_SIZE, 30, TimeUnit.SECONDS))
            .as(
                "every request is answered; the node's log:%n%s",
                Files.readString(cluster.getNode(0).getLogFile()))
            .isTrue();
      }
    }
  }

  /**
   * Returns a request that decodes and names a shard, since any other only closes its connection.
   */
  private Request createCorruptRequest(byte[] payload) {
    RequestId id =
        new RequestId(
            random.nextInt(SHARD_COUNT),
            new UUID(random.nextLong(), 0),
            pickNumber(),
            pickNumber());
    Request.Kind kind = Request.Kind.values()[random.nextInt(Request.Kind.values().length)];
    byte[] bytes =
        new Request(kind, id, 0, pickNumber(), 5_000, random.nextBoolean(), payload).encode();
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
    try {
      Request request = Request.readFrom(new ByteReader(bytes));
      return request.id().shard() < SHARD_COUNT ? request : createCorruptRequest(payload);
    } catch (MalformedDataException _) {
      return createCorruptRequest(payload);
    }
  }

  private long pickNumber() {
    long[] numbers = {1, 1, 1, 1, 1, 1, 0, -1, Long.MIN_VALUE, Long.MAX_VALUE};
    return numbers[random.nextInt(numbers.length)];
  }
}
