package dev.tenure.examples.registration.cli;

import dev.tenure.core.map.Member.State;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the state from the files of {@code tenure export}, which are one cut whatever clients
 * write. They have the contexts' fields, so this repeats what the getters compute from those.
 */
final class CutStateReader implements StateReader {
  private final Path descriptor;
  private final int maxPauseMs;
  private final Path outputDirectory;
  private final Set<String> courseIds = new HashSet<>();
  private final Set<String> sectionIds = new HashSet<>();
  private final Set<String> studentIds = new HashSet<>();
  private final State state =
      new State(
          new HashMap<>(),
          new HashMap<>(),
          new HashMap<>(),
          new HashMap<>(),
          new HashMap<>(),
          new HashMap<>());

  /** The cut is stored beneath {@code outputDirectory} while it is read. */
  CutStateReader(Path descriptor, int maxPauseMs, Path outputDirectory) {
    this.maxPauseMs = maxPauseMs;
    this.descriptor = descriptor;
    this.outputDirectory = outputDirectory;
  }

  @Override
  public State readState() throws IOException {
    // This is never published, so closing it deletes the cut.
    try (StagedOutput scratch = new StagedOutput()) {
      Path cut = scratch.stageNew(outputDirectory.resolve(".cut"));
      runTenureExport(cut);
      readCut(cut);
      return state;
    }
  }

  private void runTenureExport(Path cut) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("tenure.home"), "bin", "tenure").toString(),
                "export",
                "--cluster=" + descriptor,
                "--max-pause-ms=" + maxPauseMs,
                "--class=CatalogImport,University,Department,Quota,Course,Section,Student",
                cut.toString())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("'tenure export' failed: " + output.strip());
    }
  }

  /** Walks down from the university, and so omits the contexts that it does not own. */
  private void readCut(Path cut) throws IOException {
    Set<String> departmentIds = readDepartmentIds(cut);
    readContexts(cut, "Department", departmentIds, this::addDepartment);
    readContexts(
        cut,
        "Quota",
        departmentIds,
        (id, quota) ->
            state.quotaUses().put(id, readInt(quota, "used") - readInt(quota, "heldSeatCount")));
    readContexts(cut, "Course", courseIds, this::addCourse);
    readContexts(cut, "Section", sectionIds, this::addSection);
    readContexts(cut, "Student", studentIds, this::addStudent);
  }

  private static Set<String> readDepartmentIds(Path cut) throws IOException {
    Map<String, JsonNode> roots = new HashMap<>();
    for (String className : List.of("University", "CatalogImport")) {
      readContexts(
          cut,
          className,
          Set.of(Operation.UNIVERSITY.getId()),
          (_, context) -> roots.put(className, context));
    }
    JsonNode university = roots.get("University");
    JsonNode catalogImport = roots.get("CatalogImport");
    if (university == null) {
      throw new InputException(MISSING_MESSAGE);
    }
    List<String> departmentIds = readKeys(university, "departments");
    // A university that was built by single requests has departments and no import.
    boolean isComplete =
        catalogImport == null
            ? !departmentIds.isEmpty()
            : getField(catalogImport, "isComplete").asBoolean();
    if (!isComplete || getField(university, "isImporting").asBoolean()) {
      throw new InputException(INCOMPLETE_MESSAGE);
    }
    return Set.copyOf(departmentIds);
  }

  private void addDepartment(String id, JsonNode department) {
    courseIds.addAll(getField(department, "courses").propertyNames());
    studentIds.addAll(getField(department, "students").propertyNames());
    state.crossListings().put(id, readKeys(department, "crossListedSections"));
  }

  private void addCourse(String id, JsonNode course) {
    sectionIds.addAll(getField(course, "sections").propertyNames());
    state
        .courseEnrollments()
        .put(id, readInt(course, "enrolled") - readInt(course, "heldSeatCount"));
  }

  private void addSection(String id, JsonNode section) {
    List<String> roster = readElements(section, "roster");
    int capacity = readInt(section, "unreservedCapacity") + getField(section, "offers").size();
    state.rosters().put(id, roster);
    state.seats().put(id, new Section.Seats(roster.size(), capacity));
  }

  private void addStudent(String id, JsonNode student) {
    state
        .schedules()
        .put(
            id,
            new Student.Schedule(
                readInt(student, "version"),
                readKeys(student, "listingsBySectionId"),
                readElements(student, "departmentIds")));
  }

  private static void readContexts(
      Path cut, String className, Set<String> ids, BiConsumer<String, JsonNode> visitor)
      throws IOException {
    try (Stream<String> lines = Files.lines(cut.resolve(className + ".jsonl"))) {
      lines
          .map(JsonMapper.shared()::readTree)
          .forEach(context -> {
            String id = context.get("@id").asString();
            if (ids.contains(id)) {
              visitor.accept(id, context);
            }
          });
    }
  }

  private static int readInt(JsonNode context, String fieldName) {
    return getField(context, fieldName).intValue();
  }

  private static List<String> readKeys(JsonNode context, String fieldName) {
    return getField(context, fieldName).propertyNames().stream().sorted().toList();
  }

  private static List<String> readElements(JsonNode context, String fieldName) {
    return getField(context, fieldName).valueStream().map(JsonNode::asString).sorted().toList();
  }

  private static JsonNode getField(JsonNode context, String fieldName) {
    if (!context.has(fieldName)) {
      throw new InputException(
          "the cluster's %s has no field %s; run 'tenure deploy' with this version's registration.jar"
              .formatted(context.get("@type").asString(), fieldName));
    }
    return context.get(fieldName);
  }
}
