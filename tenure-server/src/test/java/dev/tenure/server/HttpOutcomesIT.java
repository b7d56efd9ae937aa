package dev.tenure.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.IdempotencyKeyException;
import dev.tenure.client.TenureClient;
import dev.tenure.core.request.RequestId;
import dev.tenure.server.http.first.Meter;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import dev.tenure.transport.Role;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How HTTP reports a reused idempotency key and an expired outcome. */
class HttpOutcomesIT {
  @Test
  void reusedKeyAndExpiredOutcomeHaveTheirOwnStatuses(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(directory, LaunchSettings.of(1, TestApplication.writeJar(directory)))) {
      assertResponse(
          cluster, "contexts/Account", createPost("creation", "[\"a\"]"), 200, "committed");
      assertResponse(
          cluster, "contexts/Account/a/deposit", createPost("order", "[5]"), 200, "\"result\":5");

      assertResponse(
          cluster,
          "contexts/Account/a/deposit",
          createPost("order", "[6]"),
          422,
          "\"outcome\":\"key_mismatch\"");
      assertResponse(
          cluster, "contexts/Account/a/deposit", createPost("order", "[ 5 ]"), 200, "\"result\":5");
      RequestId oldId = new RequestId(0, UUID.randomUUID(), 1, /* epoch= */ -100);
      assertResponse(
          cluster, "outcomes/" + oldId, HttpRequest.newBuilder(), 410, "\"outcome\":\"expired\"");
    }
  }

  @Test
  void repetitionGetsItsOutcomeAfterItsMethodIsRemovedOrChanged(@TempDir Path directory)
      throws Exception {
    Path firstJar = TestApplication.writeJar(directory, List.of(Meter.class));
    Path secondJar =
        TestApplication.writeJar(
            Files.createDirectory(directory.resolve("second")),
            List.of(dev.tenure.server.http.second.Meter.class));
    try (LocalCluster cluster = LocalCluster.start(directory, LaunchSettings.of(1, firstJar));
        AdminSession session = new AdminSession(cluster.getDescriptor())) {
      String changedPath = "contexts/Meter/m/addAmount";
      String removedPath = "contexts/Meter/m/checkTotal";
      assertResponse(cluster, "contexts/Meter", createPost("new", "[\"m\"]"), 200, "committed");
      assertResponse(cluster, changedPath, createPost("add", "[5]"), 200, "\"result\":5");
      assertResponse(cluster, removedPath, createPost("check", ""), 409, "total is 5");

      Deployments.deployBundle(session, Deployments.readBundle(secondJar), List.of());

      assertResponse(
          cluster, changedPath, createPost("add", "[5]"), 200, "\"committed\",\"decoding_error");
      assertResponse(cluster, removedPath, createPost("check", ""), 409, "total is 5");
      assertResponse(cluster, changedPath, createPost("add", "[6]"), 422, "key_mismatch");
      // An error stores nothing, so the corrected request runs.
      assertResponse(cluster, removedPath, createPost("unused", ""), 404, "has no public method");
      assertResponse(cluster, changedPath, createPost("unused", "[1]"), 400, "2 arguments");
      assertResponse(cluster, changedPath, createPost("unused", "[1, 2]"), 200, "\"result\":7");
    }
  }

  @Test
  void httpAndAJavaClientShareTheOutcomeOfEqualArguments(@TempDir Path directory) throws Exception {
    Path jar = TestApplication.writeJar(directory, List.of(Depot.class.getNestMembers()));
    try (LocalCluster cluster = LocalCluster.start(directory, LaunchSettings.of(1, jar));
        TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      Ref<Depot> depot = client.create(Depot::new, "d");
      TenureClient keyed = client.withIdempotencyKey("order");
      String body =
          """
          [{"quantity": 0, "limit": 0, "isUrgent": false, "weight": 0, "note": null,
            "lines": [{"item": "pen", "cents": 0}], "tags": ["b", "a"], "prices": {"y": 2, "x": 1}}, [1, 2]]
          """;
      assertResponse(
          cluster, "contexts/Depot/d/placeOrder", createPost("order", body), 200, "\"result\":1");

      assertThat(keyed.call(depot, Depot::placeOrder, createOrder(0), List.of(1, 2))).isEqualTo(1);
      assertThat(keyed.call(depot, Depot::placeOrder, createOrder(0), Arrays.asList(1, 2)))
          .isEqualTo(1);
      assertThatThrownBy(
              () -> keyed.call(depot, Depot::placeOrder, createOrder(null), List.of(1, 2)))
          .isInstanceOf(IdempotencyKeyException.class);
      assertThatThrownBy(() -> keyed.call(depot, Depot::placeOrder, createOrder(0), List.of(2, 1)))
          .isInstanceOf(IdempotencyKeyException.class);
      checkComputedMembers(cluster, client, depot);
    }
  }

  @Test
  void argumentsForAnotherClassThanTheTargetsAreRejected(@TempDir Path directory) throws Exception {
    Path jar = TestApplication.writeJar(directory, List.of(Table.class.getNestMembers()));
    try (LocalCluster cluster = LocalCluster.start(directory, LaunchSettings.of(1, jar))) {
      assertResponse(cluster, "contexts/Users", createPost("users", "[\"u\"]"), 200, "committed");
      assertResponse(cluster, "contexts/Table", createPost("table", "[\"t\"]"), 200, "committed");
      for (String className : List.of("Table", "Products")) {
        String path = "contexts/" + className + "/u/describeKey";
        assertResponse(cluster, path, createPost(className, "[5]"), 409, "the target is a Users");
      }
      assertResponse(
          cluster, "contexts/Users/u/describeKey", createPost("long", "[5]"), 200, "Long 5");
      assertResponse(
          cluster, "contexts/Table/t/describeKey", createPost("text", "[\"a\"]"), 200, "String a");
    }
  }

  /** A repetition with other members than the first call sent is rejected, and never runs. */
  private static void checkComputedMembers(
      LocalCluster cluster, TenureClient client, Ref<Depot> depot) throws Exception {
    TenureClient keyed = client.withIdempotencyKey("coupon");
    Depot.Coupon coupon = new Depot.Coupon(" x ");
    assertThat(keyed.call(depot, Depot::redeemCoupon, coupon, new Depot.Price(500))).isEqualTo(2);
    String path = "contexts/Depot/d/redeemCoupon";
    String body = "[{\"code\": \"x\"}, {\"cents\": 500, \"isLarge\": true}]";
    for (String otherBody :
        List.of(body.replace("x", " x "), body.replace(", \"isLarge\": true", ""))) {
      assertResponse(cluster, path, createPost("coupon", otherBody), 422, "key_mismatch");
    }
    assertResponse(cluster, path, createPost("coupon", body), 200, "\"result\":2");
    assertThat(client.call(depot, Depot::incrementCount)).isEqualTo(3);
  }

  private static Depot.Order createOrder(Integer limit) {
    return new Depot.Order(
        0,
        limit,
        false,
        0,
        null,
        Optional.empty(),
        List.of(new Depot.Line("pen", 0)),
        new TreeSet<>(Set.of("a", "b")),
        Map.of("x", 1L, "y", 2L));
  }

  private static HttpRequest.Builder createPost(String idempotencyKey, String body) {
    return HttpRequest.newBuilder()
        .header("Idempotency-Key", idempotencyKey)
        .POST(BodyPublishers.ofString(body));
  }

  private static void assertResponse(
      LocalCluster cluster,
      String path,
      HttpRequest.Builder request,
      int expectedStatus,
      String expectedText)
      throws Exception {
    String token =
        Files.readString(cluster.getCredentialsDirectory().resolve(Role.CLIENT.getTokenFileName()))
            .strip();
    request
        .uri(URI.create("http://" + cluster.getNode(0).getHttpAddress() + "/v1/" + path))
        .header("Authorization", "Bearer " + token);
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      assertThat(response.body()).contains(expectedText);
      assertThat(response.statusCode()).isEqualTo(expectedStatus);
    }
  }
}
