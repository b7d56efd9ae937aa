package dev.tenure.examples.registration.cli;

import static dev.tenure.client.TenureClient.asContext;
import static dev.tenure.examples.registration.cli.Operation.UNIVERSITY;
import static dev.tenure.examples.registration.cli.Operation.asDepartment;
import static dev.tenure.examples.registration.cli.Operation.asSection;
import static dev.tenure.examples.registration.cli.Operation.asStudent;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.ContextNotFoundException;
import dev.tenure.Ref;
import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.examples.registration.CatalogImport;
import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Quota;
import dev.tenure.examples.registration.Reason;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@TenureTest({University.class, CatalogImport.class})
class ImportExportTest {
  private static final int REQUEST_COUNT = 27;

  @TempDir Path catalogDirectory;
  @TempDir Path exportDirectory;

  private SimulatedCluster cluster;
  private Catalog catalog;

  /** Of the replies from {@code targetIds}, delays that at {@code delayedIndex} by two. */
  private final class ReorderingConnection extends InterruptibleConnection {
    private final List<String> targetIds;
    private final int delayedIndex;
    private Runnable delayedReply;
    private int replyCount;

    ReorderingConnection(List<String> targetIds, int delayedIndex) {
      super(cluster, Integer.MAX_VALUE);
      this.targetIds = targetIds;
      this.delayedIndex = delayedIndex;
    }

    @Override
    public Executor getCallbackExecutor() {
      return Runnable::run;
    }

    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      int index = targetIds.contains(submission.routingContext().getId()) ? replyCount++ : -1;
      if (index == delayedIndex) {
        super.submit(submission, completion -> delayedReply = () -> callback.accept(completion));
        return;
      } else if (index == delayedIndex + 2) {
        delayedReply.run();
      }
      super.submit(submission, callback);
    }
  }

  @BeforeEach
  void readCatalog(SimulatedCluster injectedCluster) throws IOException {
    cluster = injectedCluster;
    SampleCatalog.writeFiles(catalogDirectory);
    catalog = CatalogReader.readCatalog(catalogDirectory);
  }

  static IntStream listRequestIndexes() {
    return IntStream.range(0, REQUEST_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listRequestIndexes")
  void interruptedImportResumes(int completedRequestCount) throws IOException {
    assertThatThrownBy(() -> importCatalog(completedRequestCount))
        .isInstanceOf(CancellationException.class);
    assertThat(importCatalog(REQUEST_COUNT)).isTrue();
    assertThat(importCatalog(Integer.MAX_VALUE)).isFalse();

    exportState();
    assertThat(ExportChecker.checkExport(catalog, exportDirectory)).isEqualTo(1);
    assertThat(Files.readAllLines(exportDirectory.resolve("students.csv")))
        .containsExactly(
            "student_id,version,department_ids,section_ids",
            "s1,0,math physics,algebra-1",
            "s2,0,math physics,",
            "s3,0,math,",
            "s4,0,physics,");
  }

  @ParameterizedTest
  @MethodSource("listRequestIndexes")
  void noRequestOrExportSeesAPartialCatalog(int completedRequestCount) throws IOException {
    assertThatThrownBy(() -> importCatalog(completedRequestCount))
        .isInstanceOf(CancellationException.class);
    TenureClient client = cluster.getClient();
    assertThat(
            callIfOpen(
                () -> client.call(Ref.of(Student.class, "s1"), Student::getSchedule).sectionIds()))
        .isIn(null, List.of("algebra-1"));
    Ref<Section> section = Ref.of(Section.class, "algebra-1");
    assertThat(callIfOpen(() -> client.call(section, Section::getRoster)))
        .isIn(null, List.of("s1"));
    assertThat(callIfOpen(() -> client.call(section, Section::getSeats).enrolled())).isIn(null, 1);
    assertThat(
            callIfOpen(() ->
                client
                    .call(Ref.of(Department.class, "math"), Department::auditEnrollments)
                    .quotaUsed()))
        .isIn(null, 1);
    Ref<Department> math = Ref.of(Department.class, "math");
    assertThat(callIfOpen(() -> client.call(Ref.of(Course.class, "algebra"), Course::getEnrolled)))
        .isIn(null, 1);
    assertThat(callIfOpen(() -> client.call(Ref.of(Quota.class, "math"), Quota::getUsed)))
        .isIn(null, 1);
    assertThat(callIfOpen(() -> client.call(math, Department::getCourseIds).size())).isIn(null, 3);
    assertThat(callIfOpen(() -> client.call(math, Department::getStudentIds, "", 9).size()))
        .isIn(null, 3);
    assertThatThrownBy(() -> client.call(section, Section::setCapacity, 0))
        .isInstanceOfAny(RegistrationException.class, ContextNotFoundException.class);
    assertThatThrownBy(() ->
            client.call(UNIVERSITY, University::enroll, asStudent("s3"), asSection("algebra-1")))
        .isInstanceOfAny(RegistrationException.class, ContextNotFoundException.class);
    assertThatThrownBy(this::exportState)
        .isInstanceOfAny(InputException.class, ContextNotFoundException.class);
    assertThat(exportDirectory).isEmptyDirectory();

    boolean isDropped = callIfOpen(this::dropImportedSection) != null;
    importCatalog(Integer.MAX_VALUE);
    assertThat(client.call(section, Section::getRoster)).hasSize(isDropped ? 0 : 1);
  }

  @ParameterizedTest
  @MethodSource("listRequestIndexes")
  void suspendedImportUndoesNoLaterRequest(int completedRequestCount) {
    TenureClient client = cluster.getClient();
    InterruptibleConnection connection =
        new InterruptibleConnection(cluster, completedRequestCount);
    connection.interruption =
        () -> {
          importCatalog(Integer.MAX_VALUE);
          dropImportedSection();
          client.call(
              UNIVERSITY, University::leaveDepartment, asStudent("s1"), asDepartment("math"));
        };
    importCatalog(connection);
    assertThat(client.call(Ref.of(Student.class, "s1"), Student::getSchedule))
        .isEqualTo(new Student.Schedule(2, List.of(), List.of("physics")));
  }

  @Test
  void existingStudentWithAnotherLimitIsNamed() {
    cluster.getClient().create(Student::new, "s3", 18);
    assertThatThrownBy(() -> importCatalog(Integer.MAX_VALUE))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("student 's3' exists with max_credits 18, not 10");
  }

  @Test
  void existingDepartmentIsNamed() {
    cluster.getClient().create(Department::new, "math", "Mathematics", 99);
    assertThatThrownBy(() -> importCatalog(Integer.MAX_VALUE))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("department 'math' existed before the import");
  }

  @Test
  void existingDepartmentWithACourseIsNamed() {
    TenureClient client = cluster.getClient();
    client.call(
        client.create(Department::new, "math", "Mathematics", 10),
        Department::addCourse,
        new Course.Definition("algebra", "Algebra", 4, 99),
        List.<Section.Definition>of());
    assertThatThrownBy(() -> importCatalog(Integer.MAX_VALUE))
        .hasMessageContaining("department 'math' existed before the import");
  }

  /** The importer of 0.1.0 created open departments, and then added them to the university. */
  @Test
  void importOfTheFirstReleaseResumesFromItsFirstPhase() throws IOException {
    TenureClient client = cluster.getClient();
    client.create(CatalogImport::new, UNIVERSITY.getId(), catalog.computeDigest());
    client.create(University::new, UNIVERSITY.getId());
    Ref<Department> math = client.create(Department::new, "math", "Mathematics", 10);

    assertThatThrownBy(() -> importCatalog(REQUEST_COUNT / 2))
        .isInstanceOf(CancellationException.class);
    assertThat(callIfOpen(() -> client.call(math, Department::getCourseIds))).isNull();
    assertThat(callIfOpen(() -> client.call(Ref.of(Quota.class, "math"), Quota::getUsed))).isNull();
    assertThat(importCatalog(Integer.MAX_VALUE)).isTrue();

    exportState();
    assertThat(ExportChecker.checkExport(catalog, exportDirectory)).isEqualTo(1);
  }

  @Test
  void universityThatRequestsBuiltIsLeftAlone() throws IOException {
    TenureClient client = cluster.getClient();
    client.create(University::new, UNIVERSITY.getId());
    client.call(
        UNIVERSITY,
        University::addDepartment,
        asContext(client.create(Department::new, "art", "Art", 1)));
    assertThatThrownBy(() -> importCatalog(Integer.MAX_VALUE))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("departments that no import added");
    exportState();
    assertThat(Files.readAllLines(exportDirectory.resolve("departments.csv")))
        .containsExactly("department_id,quota_used", "art,0");
  }

  @Test
  void studentLeavesADepartmentWhoseCrossListingAnotherMembershipCovers() {
    importCatalog(Integer.MAX_VALUE);
    TenureClient client = cluster.getClient();
    client.call(
        UNIVERSITY, University::crossListSection, asSection("algebra-1"), asDepartment("physics"));
    assertThatThrownBy(() ->
            client.call(
                UNIVERSITY, University::leaveDepartment, asStudent("s1"), asDepartment("math")))
        .hasMessageContaining("STILL_ENROLLED");
    assertThat(
            client.call(
                UNIVERSITY, University::leaveDepartment, asStudent("s1"), asDepartment("physics")))
        .isEqualTo(1);
  }

  @Test
  void emptyCartKeepsTheVersion() {
    importCatalog(Integer.MAX_VALUE);
    assertThat(
            cluster
                .getClient()
                .call(UNIVERSITY, University::enrollCart, asStudent("s1"), List.<Section>of()))
        .isZero();
  }

  @Test
  void exportReplacesOnlyAnEarlierExport() throws IOException {
    importCatalog(Integer.MAX_VALUE);
    exportState();
    dropImportedSection();
    exportState();
    assertThat(ExportChecker.checkExport(catalog, exportDirectory)).isZero();

    SampleCatalog.replaceText(exportDirectory.resolve("courses.csv"), "enrolled", "enrolled,notes");
    assertThatThrownBy(this::exportState).hasMessageContaining("is not an earlier output");

    exportDirectory = catalogDirectory;
    assertThatThrownBy(this::exportState).hasMessageContaining("is not an earlier output");
    assertThat(CatalogReader.readCatalog(catalogDirectory)).isEqualTo(catalog);
    assertThat(CsvTable.listFiles(catalogDirectory)).hasSize(5);
  }

  @Test
  void failedExportKeepsTheEarlierOne() throws IOException {
    importCatalog(Integer.MAX_VALUE);
    exportState();
    dropImportedSection();
    Exporter exporter =
        new Exporter(
            new EventStateReader(new TenureClient(new InterruptibleConnection(cluster, 20))),
            exportDirectory);
    assertThatThrownBy(exporter::exportState).isInstanceOf(CancellationException.class);
    assertThat(ExportChecker.checkExport(catalog, exportDirectory)).isEqualTo(1);
    assertThat(CsvTable.listFiles(exportDirectory)).hasSize(4);
  }

  @Test
  void exportDuringAWriteHasOneStateOrFails() throws IOException {
    importCatalog(Integer.MAX_VALUE);
    InterruptibleConnection countingConnection =
        new InterruptibleConnection(cluster, Integer.MAX_VALUE);
    exportState(countingConnection);
    int requestCount = Integer.MAX_VALUE - countingConnection.remainingCount;
    int failureCount = 0;
    for (int index = 0; index < requestCount; index++) {
      List<String> earlierFiles = readExportedFiles();
      InterruptibleConnection connection = new InterruptibleConnection(cluster, index);
      connection.interruption = this::toggleEnrollment;
      try {
        exportState(connection);
      } catch (IOException e) {
        assertThat(e).hasMessageContainingAll("changed during the export", "stop the clients");
        assertThat(readExportedFiles()).isEqualTo(earlierFiles);
        failureCount++;
      }
      List<String> files = readExportedFiles();
      exportState();
      assertThat(files).isIn(earlierFiles, readExportedFiles());
    }
    assertThat(failureCount).isPositive();
  }

  /** The ids have one hash code, so a hash map iterates them in the order of insertion. */
  @Test
  void exportDoesNotDependOnTheOrderOfReplies() throws IOException {
    List<String> departmentIds = List.of("AaAa", "AaBB", "BBBB");
    for (String id : departmentIds) {
      Files.writeString(catalogDirectory.resolve("departments.csv"), id + ",Name,1\n", APPEND);
      Files.writeString(
          catalogDirectory.resolve("courses.csv"), "c%s,%s,Title,4,5\n".formatted(id, id), APPEND);
    }
    catalog = CatalogReader.readCatalog(catalogDirectory);
    importCatalog(Integer.MAX_VALUE);
    List<String> targetIds = new ArrayList<>();
    InterruptibleConnection connection = new InterruptibleConnection(cluster, Integer.MAX_VALUE);
    connection.onTargetId = targetIds::add;
    exportState(connection);
    List<String> expectedFiles = readExportedFiles();

    int roundCount = Collections.frequency(targetIds, departmentIds.getFirst());
    assertThat(roundCount).isPositive();
    for (int round = 0; round < roundCount; round++) {
      exportState(new ReorderingConnection(departmentIds, round * departmentIds.size()));
      assertThat(readExportedFiles()).isEqualTo(expectedFiles);
    }
  }

  /** Every read finds a capacity of 6, although no two sections ever have it together. */
  @Test
  void exportDetectsCapacitiesThatChangeBack() {
    importCatalog(Integer.MAX_VALUE);
    InterruptibleConnection connection = new InterruptibleConnection(cluster, Integer.MAX_VALUE);
    List<String> sectionIds = List.of("logic-1", "optics-1");
    connection.onTargetId =
        id -> {
          if (sectionIds.contains(id)) {
            sectionIds.forEach(sectionId -> setCapacity(sectionId, 5));
            setCapacity(id, 6);
          }
        };

    assertThatThrownBy(() -> exportState(connection)).hasMessageContaining("changed during");
    assertThat(exportDirectory).isEmptyDirectory();
  }

  /** Student s3 is always in the department that is not being read. */
  @Test
  void exportDetectsAStudentWhomNoDepartmentLists() {
    importCatalog(Integer.MAX_VALUE);
    TenureClient client = cluster.getClient();
    InterruptibleConnection connection = new InterruptibleConnection(cluster, Integer.MAX_VALUE);
    connection.onTargetId =
        id -> {
          Student.Schedule schedule =
              client.call(Ref.of(Student.class, "s3"), Student::getSchedule);
          if (schedule.departmentIds().contains(id)) {
            Department other = asDepartment(id.equals("math") ? "physics" : "math");
            client.call(UNIVERSITY, University::joinDepartment, asStudent("s3"), other);
            client.call(UNIVERSITY, University::leaveDepartment, asStudent("s3"), asDepartment(id));
          }
        };

    assertThatThrownBy(() -> exportState(connection)).hasMessageContaining("changed during");
    assertThat(exportDirectory).isEmptyDirectory();
  }

  @Test
  void checkerAcceptsAnEnrollmentOnlyWithItsCrossListing() throws IOException {
    importCatalog(Integer.MAX_VALUE);
    Ref<University> university = Ref.of(University.class, "gullwing");
    Section section = asContext(Ref.of(Section.class, "logic-1"));
    Department physics = asContext(Ref.of(Department.class, "physics"));
    Student student = asContext(Ref.of(Student.class, "s4"));
    cluster.getClient().call(university, University::crossListSection, section, physics);
    cluster.getClient().call(university, University::enroll, student, section);

    exportState();
    assertThat(ExportChecker.checkExport(catalog, exportDirectory)).isEqualTo(2);
    SampleCatalog.replaceText(
        exportDirectory.resolve("cross_listings.csv"), "physics,logic-1", "physics,thesis-1");
    assertThatThrownBy(() -> ExportChecker.checkExport(catalog, exportDirectory))
        .hasMessageContaining("violates NOT_A_MEMBER");
  }

  @Test
  void exportEscapesAnIdThatStartsAFormula() throws IOException {
    importCatalog(Integer.MAX_VALUE);
    Department department =
        asContext(cluster.getClient().create(Department::new, "=1+1", "Sums", 1));
    cluster
        .getClient()
        .call(Ref.of(University.class, "gullwing"), University::addDepartment, department);

    exportState();
    assertThat(Files.readAllLines(exportDirectory.resolve("departments.csv"))).contains("'=1+1,0");
  }

  @Test
  void differentCatalogIsRefused() throws IOException {
    importCatalog(Integer.MAX_VALUE);
    SampleCatalog.replaceText(catalogDirectory.resolve("students.csv"), "s4,10", "s4,11");
    catalog = CatalogReader.readCatalog(catalogDirectory);
    assertThatThrownBy(() -> importCatalog(Integer.MAX_VALUE))
        .isInstanceOf(InputException.class)
        .hasMessageContaining("a different catalog");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          departments.csv | math,1           | math,2                       | quota_used is 2, but the schedules imply 1
          courses.csv     | algebra,1        | algebra,0                    | enrolled is 0
          courses.csv     | logic,0          | ,                            | 1 rows are missing
          sections.csv    | algebra-1,1,1,s1 | algebra-1,1,1,s2             | student_ids is [s2]
          students.csv    | s3,0,math,       | s3,0,math,algebra-1          | violates SECTION_FULL
          students.csv    | s1,0,math        | s1,0,                        | violates NOT_A_MEMBER
          """)
  void checkerFindsAPlantedViolation(
      String fileName, String text, String replacement, String expectedError) throws IOException {
    importCatalog(Integer.MAX_VALUE);
    exportState();
    SampleCatalog.replaceText(exportDirectory.resolve(fileName), text, replacement);
    assertThatThrownBy(() -> ExportChecker.checkExport(catalog, exportDirectory))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedError);
  }

  private boolean importCatalog(int maxRequestCount) {
    return importCatalog(new InterruptibleConnection(cluster, maxRequestCount));
  }

  private int dropImportedSection() {
    return cluster
        .getClient()
        .call(UNIVERSITY, University::drop, asStudent("s1"), asSection("algebra-1"));
  }

  /** Returns null if the request's contexts do not exist yet, or are still being imported. */
  private static <R> R callIfOpen(Supplier<R> request) {
    try {
      return request.get();
    } catch (ContextNotFoundException e) {
      return null;
    } catch (RegistrationException e) {
      assertThat(e.getReason()).isEqualTo(Reason.IMPORT_INCOMPLETE);
      return null;
    }
  }

  private boolean importCatalog(Connection connection) {
    return new Importer(new TenureClient(connection), catalog, new PrintWriter(Writer.nullWriter()))
        .importCatalog();
  }

  private void exportState() throws IOException {
    exportState(new InterruptibleConnection(cluster, Integer.MAX_VALUE));
  }

  private void exportState(Connection connection) throws IOException {
    new Exporter(new EventStateReader(new TenureClient(connection)), exportDirectory).exportState();
  }

  private List<String> readExportedFiles() throws IOException {
    List<String> texts = new ArrayList<>();
    for (Path file : CsvTable.listFiles(exportDirectory).stream().sorted().toList()) {
      texts.add(Files.readString(file));
    }
    return texts;
  }

  private void setCapacity(String sectionId, int capacity) {
    cluster.getClient().call(Ref.of(Section.class, sectionId), Section::setCapacity, capacity);
  }

  private void toggleEnrollment() {
    TenureClient client = cluster.getClient();
    if (client.call(Ref.of(Section.class, "logic-1"), Section::getRoster).isEmpty()) {
      client.call(UNIVERSITY, University::enroll, asStudent("s3"), asSection("logic-1"));
    } else {
      client.call(UNIVERSITY, University::drop, asStudent("s3"), asSection("logic-1"));
    }
  }
}
