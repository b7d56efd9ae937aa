package dev.tenure.examples.registration.site;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tenure.Ref;
import dev.tenure.browser.HeadlessBrowser;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Meeting;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WindowType;

/** Students use the site, started by its script, in real browsers. Each test has its own data. */
class RegistrationSiteIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(70);
  private static final String SMALL = "75323";
  private static final String OTHER = "75324";
  private static final String STALE_NOTICE = "#stale:not([hidden]) a";
  private static final Ref<University> UNIVERSITY = Ref.of(University.class, "gullwing");

  @TempDir static Path directory;
  @AutoClose private static TenureClient client;
  private static Process script;
  private static String siteUrl;

  @AutoClose private final HeadlessBrowser first = new HeadlessBrowser();
  @AutoClose private final HeadlessBrowser second = new HeadlessBrowser();

  @Test
  void studentsCompeteForTheLastSeat() throws Exception {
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

  @Test
  void doubleClickDropsOneSection() throws Exception {
    addSections("s0009", "double-a", "double-b");
    enrollStudent("s0009", "double-a");
    enrollStudent("s0009", "double-b");
    signIn(first, "s0009", findPassword("s0009"));
    // A stopped clock puts the clicks within one interval, however long the next page takes.
    first.driver.executeCdpCommand(
        "Page.addScriptToEvaluateOnNewDocument",
        Map.of("source", "Date.now = () => Number(sessionStorage.timeMs ?? 0)"));
    // The message of an action is shown before and after the drop, so only the rows move.
    first.driver.get(siteUrl + "?query=73131");
    clickAction(first, "#results", "ENROLL");
    List<String> sectionIds = new ArrayList<>(readSectionIds("s0009"));
    String row = "#schedule tr:first-child";
    sectionIds.remove(
        first.driver.findElement(By.cssSelector(row)).getDomAttribute("data-section"));

    clickAction(first, row, "DROP");
    first.driver.executeScript(
        "addEventListener('submit', event => { event.preventDefault(); window.isSubmitted = true })");
    first.clickElement(row + " button");
    assertThat(first.driver.executeScript("return window.isSubmitted")).isNull();
    assertThat(readSectionIds("s0009")).isNotEmpty().isEqualTo(sectionIds);

    first.driver.executeScript("sessionStorage.timeMs = 500");
    first.clickElement(row + " button");
    assertThat(first.driver.executeScript("return window.isSubmitted")).isEqualTo(true);
  }

  @Test
  void sevenVisiblePagesLoadAndStayCurrent() throws Exception {
    addSections("s0003", "windows");
    enrollStudent("s0003", "windows");
    signIn(first, "s0003", findPassword("s0003"));
    first.driver.manage().timeouts().pageLoadTimeout(TIMEOUT);
    for (int index = 1; index < 7; index++) {
      waitForTexts(first, "#schedule .seats", "1 of 1 seats taken");
      first.driver.switchTo().newWindow(WindowType.WINDOW).get(siteUrl);
    }
    searchCourses(first, "csci-1100");

    client.withRetries(TIMEOUT).call(Ref.of(Section.class, "windows"), Section::setCapacity, 2);
    for (String window : first.driver.getWindowHandles()) {
      first.driver.switchTo().window(window);
      waitForTexts(first, "#schedule .seats", "1 of 2 seats taken");
    }
  }

  @Test
  void oldPageSaysThatItsSignInHasEnded() throws Exception {
    addSections("s0004", "old-page");
    enrollStudent("s0004", "old-page");
    signIn(first, "s0004", findPassword("s0004"));
    waitForTexts(first, "#schedule .seats", "1 of 1 seats taken");
    assertThat(first.readTexts(STALE_NOTICE)).isEmpty();
    String oldTab = first.driver.getWindowHandle();

    first.driver.switchTo().newWindow(WindowType.TAB).get(siteUrl + "mistyped");
    waitForTexts(first, ".failure", "There is no page at this address.");
    submitPage(first, "#sign-out");
    String newTab = first.driver.getWindowHandle();
    first.driver.switchTo().window(oldTab);
    waitForTexts(first, STALE_NOTICE, "Reload it, and sign in if asked.");

    first.driver.switchTo().window(newTab);
    signIn(first, "s0005", findPassword("s0005"));
    first.driver.switchTo().window(oldTab);
    assertThat(
            first.driver.executeScript("return fetch('/live?student=s0004').then(r => r.status)"))
        .isEqualTo(403L);
    clickAction(first, "#schedule", "DROP");
    waitForTexts(
        first, ".failure", "This page is from an earlier sign-in, so nothing has changed.");
    assertThat(readSectionIds("s0004")).containsExactly("old-page");
  }

  @Test
  void offeredSeatIsShownAsReservedUntilTheOfferEnds() throws Exception {
    addSections("s0006", "offered");
    enrollStudent("s0006", "offered");
    Ref<Section> section = Ref.of(Section.class, "offered");
    TenureClient retrying = client.withRetries(TIMEOUT);
    signIn(first, "s0006", findPassword("s0006"));
    String waitingId = "s0005";
    retrying.call(
        UNIVERSITY,
        University::joinWaitlist,
        asContext(Ref.of(Student.class, waitingId)),
        asContext(section));
    retrying.call(section, Section::setCapacity, 2);
    waitForTexts(first, "#schedule .seats.full", "1 of 2 seats taken, 1 reserved");

    retrying.call(section, Section::leaveWaitlist, waitingId);
    waitForTexts(first, "#schedule .seats:not(.full)", "1 of 2 seats taken");
  }

  @Test
  void sectionIdMayContainUrlDelimiters() throws Exception {
    String sectionId = "a/b;c%d,e&f";
    addSections("s0008", sectionId);
    enrollStudent("s0008", sectionId);
    signIn(first, "s0008", findPassword("s0008"));
    first.driver.get(siteUrl + "?query=no-such-course");
    waitForTexts(first, ".seats", "1 of 1 seats taken");
    clickAction(first, "#schedule", "DROP");
    waitForTexts(first, "#message", "You have dropped section " + sectionId + ".");
    assertThat(readSectionIds("s0008")).isEmpty();
  }

  @Test
  void pageFitsANarrowScreen() throws Exception {
    addSections("s0002", "narrow");
    enrollStudent("s0002", "narrow");
    first.driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    signIn(first, "s0002", findPassword("s0002"));
    waitForTexts(first, "#schedule .seats", "1 of 1 seats taken");
    assertThat((Long) first.driver.executeScript("return document.documentElement.scrollWidth"))
        .isLessThanOrEqualTo(390);
  }

  /** Adds a course with one section of one seat for each id, in a department of the student. */
  private static void addSections(String studentId, String... sectionIds) {
    TenureClient retrying = client.withRetries(TIMEOUT);
    String departmentId =
        retrying
            .call(Ref.of(Student.class, studentId), Student::getSchedule)
            .departmentIds()
            .getFirst();
    for (String id : sectionIds) {
      retrying.call(
          Ref.of(Department.class, departmentId),
          Department::addCourse,
          new Course.Definition(id, "Seminar", 1, 10),
          List.of(new Section.Definition(id, 1, new Meeting("", 0, 0))));
    }
  }

  private static void enrollStudent(String studentId, String sectionId) {
    client
        .withRetries(TIMEOUT)
        .call(
            UNIVERSITY,
            University::enroll,
            asContext(Ref.of(Student.class, studentId)),
            asContext(Ref.of(Section.class, sectionId)));
  }

  @AfterAll
  static void stopSite() throws InterruptedException {
    if (script != null) {
      script.children().forEach(ProcessHandle::destroy);
      assertThat(script.waitFor(TIMEOUT)).isTrue();
    }
  }

  @BeforeAll
  static void startSite() throws IOException {
    script =
        new ProcessBuilder(
                System.getProperty("tenure.home") + "/examples/registration-site/run",
                directory.toString(),
                "--server.port=0",
                "--site.sample-students=s0002,s0003,s0004,s0005,s0006,s0008,s0009")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    // The line is written in several parts.
    Pattern completeLine = Pattern.compile("Sign in at \\S+\\n");
    await()
        .atMost(TIMEOUT)
        .until(() -> !script.isAlive() || completeLine.matcher(readOutput()).find());
    siteUrl = findInOutput("Sign in at (\\S+)");
    client = TenureClient.connect(directory.resolve("cluster/cluster.json"));
  }

  private static String readOutput() throws IOException {
    return Files.readString(directory.resolve("output"));
  }

  private static String findInOutput(String regex) throws IOException {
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
        "_csrf=%s&formId=%s&section=%s&action=%s"
            .formatted(
                readField(browser, "_csrf"), readField(browser, "formId"), sectionId, action);
    browser.driver.manage().timeouts().scriptTimeout(TIMEOUT);
    return (String)
        browser.driver.executeScript(
            "return fetch(arguments[0], {method: 'POST', body: new URLSearchParams(arguments[1])}).then(page => page.text())",
            "/sections",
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
