package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.client.ClientProtocol;
import dev.tenure.core.client.Submission;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.environment.Address;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.topic.TopicResponse;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import dev.tenure.server.http.ScriptedConnection.Answer;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Each request is answered within 10 s, and a temporary failure ends no event source. */
class SlowShardRoutesTest {
  private static final String SUBSCRIPTION = "/v1/topics/news/subscriptions/web";
  private static final String WATCH = "/v1/contexts/Vault/a/getBalance/watch";
  private static final Refusal REFUSAL = RefusalCause.DEADLINE.createRefusal("deadline exceeded");
  private static final Answer COMMIT =
      new Answer(Reply.Status.COMMITTED, new byte[0], Duration.ZERO);
  private static final Answer REFUSED =
      new Answer(Reply.Status.REFUSED, REFUSAL.encode(), Duration.ZERO);

  @AutoClose private final ScriptedConnection connection = new ScriptedConnection();
  @AutoClose private final HttpClient client = HttpClient.newHttpClient();
  @AutoClose private HttpEndpoint endpoint;
  @TempDir Path credentials;
  private volatile boolean isClusterReachable = true;

  @BeforeEach
  void startEndpoint() throws IOException {
    CredentialsGenerator.createCredentials(credentials, List.of());
    endpoint =
        new HttpEndpoint(new Address("127.0.0.1", 0), Credentials.load(credentials, Role.NODE));
    PinnedSchema schema = new PinnedSchema(new VersionPin(1), Schema.of(List.of(Vault.class)));
    EventRoutes.addRoutes(
        endpoint,
        new SchemaCache(() -> schema, (_, _, _) -> schema),
        _ -> {
          if (!isClusterReachable) {
            throw new IOException("no node answered");
          }
          return connection;
        });
    endpoint.start();
  }

  @Test
  void callOfAnUnconnectedClientIsLookedUp() throws Exception {
    connection.responder = _ -> COMMIT;
    Submission call = new Submission(SystemContexts.APPLICATION, new byte[0], false, "key");
    RequestId id = ClientProtocol.createUnconnectedCompletion(call, REFUSAL).id();

    assertThat(sendRequest("GET", "/v1/outcomes/" + id).body()).contains("committed");
  }

  @Test
  void anyShardConfirmsTheApplication() throws Exception {
    connection.responder = request -> request.id().shard() < 3 ? null : COMMIT;

    assertThat(sendRequest("GET", "/v1/contexts").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void temporaryFailureOfAWatchIsAnEvent(boolean isConnected) throws Exception {
    isClusterReachable = isConnected;
    connection.responder = request -> VersionPin.isQuery(request.payload()) ? COMMIT : REFUSED;

    HttpResponse<Stream<String>> response =
        client.send(createRequest("GET", WATCH), BodyHandlers.ofLines());

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().firstValue("Content-Type")).contains("text/event-stream");
    try (Stream<String> lines = response.body()) {
      assertThat(lines.findFirst().orElseThrow())
          .startsWith("data: {\"outcome\":\"refused\"")
          .contains("\"code\":\"deadline_exceeded\"");
    }
  }

  @Test
  void longPollGetsALateMessage() throws Exception {
    long publicationNs = System.nanoTime() + Duration.ofMillis(6_300).toNanos();
    answerTopicRequests((_, request) -> {
      Duration wait = Duration.ofNanos(Math.max(0, publicationNs - System.nanoTime()));
      return request instanceof TopicRequest.Poll poll
              && wait.toMillis() >= poll.waitMs()
              && wait.isPositive()
          ? createAnswer(new TopicResponse.Done(), Duration.ofMillis(poll.waitMs()))
          : createAnswer(createBatch(1), wait);
    });

    assertThat(sendRequest("POST", SUBSCRIPTION + "/poll?wait_seconds=8").body())
        .contains("\"key\":\"k\"");
  }

  @Test
  void pollEndsInTimeIfThePartitionsFailDuringItsWait() throws Exception {
    long failureNs = System.nanoTime() + Duration.ofSeconds(4).toNanos();
    answerTopicRequests((_, request) ->
        System.nanoTime() - failureNs < 0 && request instanceof TopicRequest.Poll poll
            ? createAnswer(new TopicResponse.Done(), Duration.ofMillis(poll.waitMs()))
            : null);

    assertThat(sendRequest("POST", SUBSCRIPTION + "/poll?wait_seconds=8").statusCode())
        .isEqualTo(502);
  }

  @Test
  void creationOfSeveralRoundsEndsInTime() throws Exception {
    answerTopicRequests((_, _) -> createAnswer(new TopicResponse.Done(), Duration.ofSeconds(4)));

    assertThat(sendRequest("PUT", SUBSCRIPTION).statusCode()).isEqualTo(502);
  }

  @Test
  void largeBacklogGivesASmallPageAndKeepsOnlyItsLeases() throws Exception {
    Set<Integer> leasedPartitions = ConcurrentHashMap.newKeySet();
    answerTopicRequests((partition, request) -> {
      if (request instanceof TopicRequest.Poll poll) {
        boolean isLeased = poll.maxCount() > 0 && leasedPartitions.add(partition);
        return createAnswer(createBatch(isLeased ? 1_000_000 : 1), Duration.ZERO);
      }
      leasedPartitions.remove(partition);
      return createAnswer(new TopicResponse.Done(), Duration.ZERO);
    });

    String page = sendRequest("POST", SUBSCRIPTION + "/poll").body();

    int messageCount = JsonMapper.shared().readTree(page).path("messages").size();
    assertThat(messageCount).isBetween(1, 5);
    assertThat(leasedPartitions).hasSize(messageCount);
  }

  /** As a shard does, it refuses an event whose time is used up. */
  private void answerTopicRequests(BiFunction<Integer, TopicRequest, Answer> responder) {
    connection.responder =
        request -> {
          if (request.kind() != Request.Kind.TOPIC) {
            return request.timeoutMs() > 1 ? COMMIT : REFUSED;
          }
          return responder.apply(
              request.id().shard(), TopicRequest.readFrom(new ByteReader(request.payload())));
        };
  }

  private static Answer createAnswer(TopicResponse response, Duration delay) {
    return new Answer(Reply.Status.READY, response.encode(), delay);
  }

  private static TopicResponse createBatch(int valueBytes) {
    return new TopicResponse.Batch(1, List.of(new TopicMessage(1, 1, "k", new byte[valueBytes])));
  }

  private HttpResponse<String> sendRequest(String method, String path) throws Exception {
    return client.send(createRequest(method, path), BodyHandlers.ofString());
  }

  private HttpRequest createRequest(String method, String path) throws IOException {
    String token = Files.readString(credentials.resolve(Role.CLIENT.getTokenFileName())).strip();
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + endpoint.getPort() + path))
        .header("Authorization", "Bearer " + token)
        .method(method, BodyPublishers.noBody())
        .timeout(Duration.ofSeconds(10))
        .build();
  }
}
