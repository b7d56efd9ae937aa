package dev.tenure.examples.registration.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.Ref;
import dev.tenure.browser.HeadlessBrowser;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** Two students use the site, started by its script, in real browsers. */
class RegistrationSiteIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(70);
  private static final String SMALL = "75323";
  private static final String OTHER = "75324";

  @TempDir Path directory;
  @AutoClose private final HeadlessBrowser first = new HeadlessBrowser();
  @AutoClose private final HeadlessBrowser second = new HeadlessBrowser();
  @AutoClose private TenureClient client;
  private Process script;
  private String siteUrl;

  @Test
  void studentsCompeteForTheLastSeat() throws Exception {
    startSite();
    client.withRetries(TIMEOUT).call(Ref.of(Section.class, SMALL), Section::setCapacity, 1);

    signIn(first, "s0001", findPassword("s0000"));
    waitForTexts(first, ".alert", "Invalid credentials");
    signIn(first, "s0000", findPassword("s0000"));
    signIn(second, "s0001", findPassword("s0001"));
    searchCourses(first, "computer SCIENCE 1100");
    searchCourses(second, "csci-1100");
    String smallSeats = "#results " + selectRow(SMALL) + " .seats";
    waitForTexts(second, smallSeats, "0 of 1 seats taken");

    clickAction(first, "#results " + selectRow(SMALL), "ENROLL");
    waitForTexts(first, "#message", "You are enrolled in section 75323.");
    waitForTexts(second, smallSeats, "1 of 1 seats taken");

    clickAction(second, "#results " + selectRow(SMALL), "ENROLL");
    waitForTexts(second, "#message span", "Section 75323 is full.");
    clickAction(second, "#message", "JOIN_WAITLIST");
    waitForTexts(second, "#waitlists [data-offered=false] .position", "1");

    // The form names the other student, and the site still acts for the one who has signed in.
    submitForm(second, SMALL, "DROP&student=s0000&studentId=s0000");
    assertThat(readSectionIds("s0000")).containsExactly(SMALL);

    clickAction(first, "#results " + selectRow(OTHER), "SWAP");
    waitForTexts(first, "#message", "You have swapped into section 75324.");
    waitForTexts(second, "#waitlists [data-offered=true] th", "CSCI-1100");
    clickAction(second, "#waitlists", "ACCEPT_OFFER");
    waitForTexts(second, "#schedule " + selectRow(SMALL) + " .seats", "1 of 1 seats taken");
    assertThat(readSectionIds("s0000")).containsExactly(OTHER);
    assertThat(readSectionIds("s0001")).containsExactly(SMALL);

    assertThat(submitForm(first, OTHER, "DROP")).contains("You have dropped");
    assertThat(submitForm(first, OTHER, "DROP")).contains("You have dropped");
    assertThat(submitForm(first, "absent", "JOIN_WAITLIST")).contains("There is no such section");
    assertThat(readSectionIds("s0000")).isEmpty();
  }

  @AfterEach
  void stopSite() throws InterruptedException {
    if (script != null) {
      script.children().forEach(ProcessHandle::destroy);
      assertThat(script.waitFor(TIMEOUT)).isTrue();
    }
  }

  private void startSite() throws IOException {
    script =
        new ProcessBuilder(
                System.getProperty("tenure.home") + "/examples/registration-site/run",
                directory.toString(),
                "--server.port=0")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    await().atMost(TIMEOUT).until(() -> !script.isAlive() || readOutput().contains("Sign in at"));
    siteUrl = findInOutput("Sign in at (\\S+)");
    client = TenureClient.connect(directory.resolve("cluster/cluster.json"));
  }

  private String readOutput() throws IOException {
    return Files.readString(directory.resolve("output"));
  }

  private String findInOutput(String regex) throws IOException {
    Matcher matcher = Pattern.compile(regex).matcher(readOutput());
    assertThat(matcher.find()).as(readOutput()).isTrue();
    return matcher.group(1);
  }

  private String findPassword(String studentId) throws IOException {
    return findInOutput(studentId + " has the password (\\w+)");
  }

  private List<String> readSectionIds(String studentId) {
    return client
        .withRetries(TIMEOUT)
        .call(Ref.of(Student.class, studentId), Student::getSchedule)
        .sectionIds();
  }

  private void signIn(HeadlessBrowser browser, String studentId, String password) {
    browser.driver.get(siteUrl);
    browser.enterText("#username", studentId);
    browser.enterText("#password", password);
    submitPage(browser, "button");
  }

  private static void searchCourses(HeadlessBrowser browser, String query) {
    browser.enterText("#query", query);
    submitPage(browser, "#search");
    assertThat(browser.readTexts("#results th")).containsOnly("CSCI-1100");
  }

  private static void clickAction(HeadlessBrowser browser, String parentSelector, String action) {
    submitPage(browser, parentSelector + " button[value=" + action + "]");
  }

  /** Clicks a button, and waits until the next page has loaded. */
  private static void submitPage(HeadlessBrowser browser, String buttonSelector) {
    browser.driver.executeScript("window.isSubmitted = true");
    browser.clickElement(buttonSelector);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() ->
            Boolean.TRUE.equals(
                browser.driver.executeScript(
                    "return !window.isSubmitted && document.readyState === 'complete'")));
  }

  /** Posts a form with the id and the CSRF token of the current page, and returns the next page. */
  private static String submitForm(HeadlessBrowser browser, String sectionId, String action) {
    String body =
        "_csrf=%s&formId=%s&action=%s"
            .formatted(readField(browser, "_csrf"), readField(browser, "formId"), action);
    browser.driver.manage().timeouts().scriptTimeout(TIMEOUT);
    return (String)
        browser.driver.executeScript(
            "return fetch(arguments[0], {method: 'POST', body: new URLSearchParams(arguments[1])}).then(page => page.text())",
            "/sections/" + sectionId,
            body);
  }

  private static String readField(HeadlessBrowser browser, String name) {
    return browser.driver.findElement(By.name(name)).getDomProperty("value");
  }

  private static String selectRow(String sectionId) {
    return "[data-section='" + sectionId + "']";
  }

  private static void waitForTexts(HeadlessBrowser browser, String selector, String... expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(browser.readTexts(selector)).containsExactly(expected));
  }
}
