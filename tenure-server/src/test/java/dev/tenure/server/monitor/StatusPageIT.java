package dev.tenure.server.monitor;

import static dev.tenure.server.monitor.BackgroundLoad.runUnderLoad;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.browser.HeadlessBrowser;
import dev.tenure.client.TenureClient;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import dev.tenure.server.local.LocalNode;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.WebDriverException;

/** The status page in a browser, on three real nodes. The tests with faults run last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatusPageIT {
  private static final String MARKUP_ID = "<img src=x> & 100%/#+";
  private static final List<String> SHELF_IDS =
      List.of("007", "9007199254740993", MARKUP_ID, "a", "b");
  private static final String POSITIVE_NUMBER = "[0-9,.]*[1-9][0-9,.]*";
  private static final int DEPOT_SHELF_COUNT = 2_100;

  @TempDir static Path directory;
  @AutoClose private static HeadlessBrowser browser;
  @AutoClose private static LocalCluster cluster;
  @AutoClose private static TenureClient client;
  private static Ref<Warehouse> warehouse;

  @BeforeAll
  static void startCluster() throws IOException {
    browser = new HeadlessBrowser();
    Path jarFile =
        TestApplication.writeJar(directory, List.of(Depot.class, Warehouse.class, Shelf.class));
    cluster = LocalCluster.start(directory, LaunchSettings.of(3, jarFile));
    client = TenureClient.connect(cluster.getDescriptorFile());
    warehouse = client.create(Warehouse::new, "north");
    SHELF_IDS.forEach(id -> client.call(warehouse, Warehouse::addShelf, id));
    Ref<Depot> depot = client.create(Depot::new, "central");
    for (int index = 0; index < DEPOT_SHELF_COUNT; index += 100) {
      client.call(depot, Depot::addShelves, index, 100);
    }
  }

  @BeforeEach
  void signIn() throws IOException {
    browser.driver.get("http://" + cluster.getNode(0).getHttpAddress() + "/");
    browser.driver.executeScript("sessionStorage.clear()");
    browser.driver.navigate().refresh();
    enterToken(" " + readToken(Role.ADMIN));
    waitForTexts("#health.green", "3 of 3 nodes ready");
    waitForTexts("#hot button:enabled", "Profile again");
  }

  @Test
  void signInSaysWhichTokenItNeeds() throws IOException {
    browser.driver.executeScript("sessionStorage.clear()");
    browser.driver.navigate().refresh();
    assertThat(browser.readTexts(".signed-out label").getFirst()).contains("admin.token");

    enterToken("incorrect\u20ac");
    waitForTexts(".signed-out [role=alert]", "That is not this cluster's admin token.");
    enterToken(readToken(Role.CLIENT));
    waitForTexts(
        ".signed-out [role=alert]", "That is the client token. This page needs the admin token.");
    enterToken(readToken(Role.ADMIN));
    waitForTexts("body:not(.signed-out) #health", "3 of 3 nodes ready");
  }

  @Test
  void chartsAndProfileFollowTheLoad() {
    runUnderLoad(
        () -> {
          client.submit(warehouse, Warehouse::restockShelves).join();
          client.submit(warehouse, Warehouse::recordDeliveries, -1).join();
        },
        () -> {
          waitUntil(() ->
              assertThat(browser.readTexts("#total, #p50, #p99, #committed, #rejected"))
                  .hasSize(5)
                  .allMatch(text -> text.matches(POSITIVE_NUMBER)));
          waitUntil(() -> {
            browser.clickElement("#hot button");
            assertThat(browser.readTexts("#hot-contexts a")).contains("Warehouse/north");
          });
        });
    assertThat(browser.readTexts("#outcomes g:has(polyline)")).hasSize(3);
    waitForTexts("#total", "0");
    assertThat(browser.readTexts("#shards td:first-child")).contains("metadata", "0", "1");
  }

  @Test
  void graphShowsIdsAsTextAndFollowsLinks() {
    browser.driver.manage().logs().get("browser");
    browser.enterText("#graph input", "Shelf/" + MARKUP_ID + " \n");
    waitForTexts(".owner title, .center title", "Warehouse/north", "Shelf/" + MARKUP_ID);
    browser.clickElement(".owner .name");
    waitForTexts(
        ".member title", SHELF_IDS.stream().map(id -> "Shelf/" + id).toArray(String[]::new));
    // The console would report a script error, or an external asset that the page's policy blocked.
    assertThat(browser.driver.manage().logs().get("browser")).isEmpty();

    browser.enterText("#graph input", "Shelf/missing\n");
    waitUntil(() ->
        assertThat(browser.readTexts("#graph .caption.red"))
            .anyMatch(text -> text.contains("Shelf/missing does not exist")));
  }

  @Test
  void graphCountsAndPagesEveryClassOfMembers() {
    browser.enterText("#graph input", "Depot/central\n");
    waitForTexts("#graph nav a", "Shelf 2,100", "Warehouse 1");
    assertThat(browser.readTexts(".member title"))
        .hasSize(MemberCensus.PREVIEW_SIZE + 1)
        .endsWith("Warehouse/central-annex");

    browser.clickElement("#graph nav a");
    waitForTexts(".member title", listShelfNames(0));
    browser.clickElement("#graph nav a[rel=next]");
    waitForTexts(".member title", listShelfNames(MemberCensus.PAGE_SIZE));
    assertThat(browser.readTexts("#graph .caption").getFirst()).contains("49 of 2,101");
  }

  @Test
  void graphFitsANarrowScreen() {
    browser.driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      browser.enterText("#graph input", "Warehouse/north\n");
      waitUntil(() -> assertThat(browser.readTexts(".member")).hasSameSizeAs(SHELF_IDS));
      assertThat(
              browser.driver.executeScript(
                  "return [...document.querySelectorAll('.vertex rect')].map(box =>"
                      + " box.getBoundingClientRect()).every(box => box.left >= 0 && box.right <= 390"
                      + " && box.width > 100)"))
          .isEqualTo(true);
    } finally {
      browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Test
  void profilesBeyondTheLimitAreAnErrorAndNotAnIdleCluster() throws IOException {
    HttpRequest otherTab =
        HttpRequest.newBuilder(
                URI.create("http://" + cluster.getNode(0).getHttpAddress() + "/status/api/hot"))
            .header("Authorization", "Bearer " + readToken(Role.ADMIN))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      runUnderLoad(
          () -> http.sendAsync(otherTab, HttpResponse.BodyHandlers.discarding()).join(),
          () ->
              waitUntil(() -> {
                browser.clickElement("#hot button");
                assertThat(browser.readTexts("#hot .caption.red"))
                    .anyMatch(text -> text.matches("The profile .*profiles are already running.*"));
              }));
    }
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void pauseOfTheOwnNodeDimsTheFiguresAndLeavesAGap() throws IOException {
    waitUntil(() -> assertThat(browser.readTexts("#rate polyline")).isNotEmpty());
    int lineCount = browser.readTexts("#rate polyline").size();
    LocalNode node = cluster.getNode(0);
    node.pause();
    try {
      waitUntil(() ->
          assertThat(browser.readTexts(".stale #health"))
              .anyMatch(text -> text.matches("Figures are \\d+ s old")));
      assertThat(browser.readTexts("#problems li").getFirst())
          .isEqualTo("The node at " + node.getHttpAddress() + " does not answer.");
      assertThat(browser.readTexts("#total")).containsExactly("\u2013");
    } finally {
      node.resume();
    }
    waitUntil(() ->
        assertThat(browser.readTexts("body:not(.stale) #rate polyline"))
            .hasSizeGreaterThan(lineCount));
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void killedNodesComeFirstAndUncountedRequestsAreNamed() {
    LocalNode lastNode = cluster.getNode(2);
    lastNode.kill();
    waitUntil(() -> {
      assertThat(browser.readTexts("#problems li:first-child"))
          .containsExactly("node " + lastNode.getAddress() + ": unreachable");
      assertThat(browser.readTexts("#nodes tbody tr:first-child td:first-child"))
          .containsExactly(lastNode.getAddress() + "unreachable");
    });

    cluster.getNode(1).kill();
    waitUntil(() -> {
      assertThat(browser.readTexts("#uncounted").getFirst())
          .contains("1 of 3 nodes", "refused by its client");
      assertThat(browser.readTexts("#shards td:nth-child(2)")).containsOnly("none");
    });

    cluster.getNode(0).kill();
    waitForTexts(
        ".stale #problems li:first-child",
        "The node at " + cluster.getNode(0).getHttpAddress() + " does not answer.");
  }

  private static String[] listShelfNames(int firstIndex) {
    return IntStream.range(firstIndex, firstIndex + MemberCensus.PAGE_SIZE)
        .mapToObj(index -> "Shelf/" + Depot.getShelfId(index))
        .toArray(String[]::new);
  }

  private static void enterToken(String token) {
    browser.enterText("#token", token + "\n");
  }

  private static String readToken(Role role) throws IOException {
    return Files.readString(cluster.getCredentialsDirectory().resolve(role.getTokenFileName()))
        .strip();
  }

  private static void waitForTexts(String selector, String... expectedTexts) {
    waitUntil(() -> assertThat(browser.readTexts(selector)).containsExactly(expectedTexts));
  }

  /** A script fails if the page reloads under it, as it does at a sign-in. */
  private static void waitUntil(ThrowingRunnable assertion) {
    Awaitility.await()
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(assertion);
  }
}
