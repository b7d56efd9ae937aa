package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.Operation.UNIVERSITY;
import static dev.tenure.examples.registration.cli.Operation.asSection;
import static dev.tenure.examples.registration.cli.Operation.asStudent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.CatalogImport;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.University;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TenureTest({University.class, CatalogImport.class})
class CatalogUpdaterTest {
  @TempDir Path catalogDirectory;
  @TempDir Path exportDirectory;

  private final StringWriter output = new StringWriter();
  private SimulatedCluster cluster;
  private TenureClient client;

  @BeforeEach
  void importSample(SimulatedCluster injectedCluster) throws IOException {
    cluster = injectedCluster;
    client = new TenureClient(new InterruptibleConnection(cluster, Integer.MAX_VALUE));
    SampleCatalog.writeFiles(catalogDirectory);
    new Importer(
            client,
            CatalogReader.readCatalog(catalogDirectory),
            new PrintWriter(Writer.nullWriter()))
        .importCatalog();
  }

  @Test
  void additionsAndNewLimitsAreApplied() throws IOException {
    extendCatalog();
    updateCatalog(client);

    assertThat(output.toString().lines())
        .containsExactly(
            "applied: course capacity (1)",
            "applied: course title (1)",
            "applied: department name (1)",
            "applied: new course (1)",
            "applied: new department (1)",
            "applied: new enrollment (1)",
            "applied: new section (2)",
            "applied: new student (1)",
            "applied: quota (1)",
            "applied: section capacity (1)",
            "The cluster matches the catalog.");
    enroll("s2", "algebra-1");
    enroll("s3", "algebra-3");
    assertThatThrownBy(() -> enroll("s5", "algebra-2")).hasMessage("COURSE_FULL");
    checkExport();
    assertThat(createUpdater(client).isCatalogChanged()).isFalse();

    SampleCatalog.writeFiles(catalogDirectory);
    assertThat(createUpdater(client).isCatalogChanged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9, 10, 11, 14, 24, 26, 41, 44, 48, 49})
  void interruptedUpdateResumes(int requestCount) throws IOException {
    extendCatalog();
    assertThatThrownBy(() ->
            updateCatalog(new TenureClient(new InterruptibleConnection(cluster, requestCount))))
        .isInstanceOf(CancellationException.class);

    updateCatalog(client);
    assertThatThrownBy(() -> enroll("s5", "painting-1")).hasMessage("ALREADY_ENROLLED");
    enroll("s5", "algebra-3");
    checkExport();
  }

  @Test
  void removedEnrollmentIsNamed() throws IOException {
    replaceText("enrollments.csv", "s1,algebra-1", "s2,algebra-2");

    assertThatThrownBy(() -> updateCatalog(client)).isInstanceOf(InputException.class);
    assertThat(output.toString().lines())
        .containsExactly(
            "applied: new enrollment (1)", "not applied: removed enrollment (1): s1 in algebra-1");
  }

  @Test
  void changesThatCannotBeAppliedAreNamedAndTheOthersApplied() throws IOException {
    enroll("s2", "algebra-2");
    enroll("s4", "optics-1");
    client.call(UNIVERSITY, University::drop, asStudent("s1"), asSection("algebra-1"));
    enroll("s3", "algebra-2");
    replaceText("departments.csv", "applied\",1", "applied\",0");
    replaceText("courses.csv", "Algebra,4,2", "Algebra,4,1");
    replaceText("courses.csv", "thesis,math", "thesis,physics");
    replaceText("sections.csv", "1200", "1");
    replaceText("sections.csv", "logic-1,logic,5,W", "logic-1,logic,6,F");
    replaceText("sections.csv", "thesis-1", "thesis-2");
    replaceText("students.csv", "s3,10,math\ns4,10,physics", "s3,11,physics");

    assertThatThrownBy(() -> updateCatalog(client)).isInstanceOf(InputException.class);
    assertThat(output.toString().lines())
        .containsExactly(
            "applied: section capacity (1)",
            "not applied: a course's department (1): thesis",
            "not applied: a section's meeting time, credits, course or department (1): logic-1",
            "not applied: a student's departments (1): s3",
            "not applied: a student's max_credits (1): s3",
            "not applied: course capacity, BELOW_ENROLLMENT (1): algebra",
            "not applied: enrollment of an existing student, who may have dropped it (1): s1 in algebra-1",
            "not applied: new section of a course in another department (1): thesis-2",
            "not applied: quota, BELOW_ENROLLMENT (1): physics",
            "not applied: removed section (1): thesis-1",
            "not applied: removed student (1): s4",
            "not applied: section capacity, BELOW_ENROLLMENT (1): algebra-2",
            "not compared: enrollment that the catalog does not list (2)");
    assertThat(createUpdater(client).isCatalogChanged()).isTrue();
  }

  @Test
  void higherLimitsOfferSeatsAndLowerOnesKeepThem() throws IOException {
    enroll("s2", "algebra-2");
    enroll("s4", "optics-1");
    client.call(UNIVERSITY, University::joinWaitlist, asStudent("s3"), asSection("algebra-2"));
    client.call(UNIVERSITY, University::joinWaitlist, asStudent("s1"), asSection("optics-1"));
    replaceText("departments.csv", "applied\",1", "applied\",2");
    replaceText("courses.csv", "Algebra,4,2", "Algebra,4,3");
    updateCatalog(client);

    assertThatThrownBy(
            () -> client.call(Ref.of(Department.class, "physics"), Department::setQuotaLimit, 1))
        .hasMessage("BELOW_ENROLLMENT");
    client.call(UNIVERSITY, University::acceptOffer, asStudent("s3"), asSection("algebra-2"));
    client.call(Ref.of(Section.class, "optics-1"), Section::leaveWaitlist, "s1");
    enroll("s2", "optics-1");
    checkExport();
  }

  @Test
  void unrelatedCatalogChangesNothing() throws IOException {
    for (Path file : CsvTable.listFiles(catalogDirectory)) {
      Files.writeString(
          file, Files.readString(file).replace("math", "law").replace("physics", "art"));
    }
    assertThatThrownBy(() -> updateCatalog(client)).hasMessageContaining("a different catalog");
    SampleCatalog.writeFiles(catalogDirectory);
    assertThat(createUpdater(client).isCatalogChanged()).isFalse();
  }

  private void extendCatalog() throws IOException {
    replaceText("departments.csv", "Mathematics,10", "Maths,20\nart,Art,5");
    replaceText("courses.csv", "Algebra,4,2", "Linear algebra,4,3\npainting,art,Painting,2,5");
    replaceText(
        "sections.csv",
        "algebra-1,algebra,1,",
        "algebra-3,algebra,9,,,\npainting-1,painting,5,,,\nalgebra-1,algebra,2,");
    replaceText("students.csv", "s4,", "s5,10,art math\ns4,");
    Files.writeString(
        catalogDirectory.resolve("enrollments.csv"), "s5,painting-1\n", StandardOpenOption.APPEND);
  }

  private void replaceText(String fileName, String text, String replacement) throws IOException {
    SampleCatalog.replaceText(catalogDirectory.resolve(fileName), text, replacement);
  }

  private CatalogUpdater createUpdater(TenureClient updateClient) throws IOException {
    return new CatalogUpdater(updateClient, CatalogReader.readCatalog(catalogDirectory));
  }

  private void updateCatalog(TenureClient updateClient) throws IOException {
    CatalogUpdater updater = createUpdater(updateClient);
    assertThat(updater.isCatalogChanged()).isTrue();
    updater.applyDifference().printReport(new PrintWriter(output));
  }

  private void enroll(String studentId, String sectionId) {
    client.call(UNIVERSITY, University::enroll, asStudent(studentId), asSection(sectionId));
  }

  private void checkExport() throws IOException {
    new Exporter(new EventStateReader(client), exportDirectory).exportState();
    ExportChecker.checkExport(CatalogReader.readCatalog(catalogDirectory), exportDirectory);
  }
}
