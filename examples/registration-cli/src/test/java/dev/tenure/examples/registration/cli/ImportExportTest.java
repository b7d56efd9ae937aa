package dev.tenure.examples.registration.cli;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.Connection;
import dev.tenure.client.TenureClient;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.request.RequestId;
import dev.tenure.examples.registration.CatalogImport;
import dev.tenure.examples.registration.Department;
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
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@TenureTest({University.class, CatalogImport.class})
class ImportExportTest {
  private static final int REQUEST_COUNT = 18;

  @TempDir Path catalogDirectory;
  @TempDir Path exportDirectory;

  private SimulatedCluster cluster;
  private Catalog catalog;

  /** Runs each request to its end at once, and fails after {@code remainingCount} of them. */
  private final class InterruptibleConnection implements Connection {
    private int remainingCount;

    InterruptibleConnection(int remainingCount) {
      this.remainingCount = remainingCount;
    }

    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      if (remainingCount-- == 0) {
        throw new CancellationException();
      }
      CompletableFuture<Completion> completion = new CompletableFuture<>();
      cluster.getClients().getFirst().submit(submission, completion::complete);
      callback.accept(cluster.await(completion));
    }

    @Override
    public int getShardCount() {
      return cluster.getClients().getFirst().getShardCount();
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      throw new AssertionError("idempotent requests need no look-up");
    }

    @Override
    public void close() {}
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
    return new Importer(
            new TenureClient(new InterruptibleConnection(maxRequestCount)),
            catalog,
            new PrintWriter(Writer.nullWriter()))
        .importCatalog();
  }

  private void exportState() throws IOException {
    new Exporter(new TenureClient(new InterruptibleConnection(Integer.MAX_VALUE)), exportDirectory)
        .exportState();
  }
}
