package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.Operation.UNIVERSITY;

import dev.tenure.MethodReference.Function0;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.Member.State;
import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Department;
import dev.tenure.examples.registration.Quota;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads the state through the application's methods, by walking down from the university. Each
 * context is read by its own event, so it reads a {@link VersionedState} before and after
 * everything else, and fails unless the two are equal.
 */
final class EventStateReader implements StateReader {
  /**
   * The values that never return to an earlier one, since they have a version or only grow. Every
   * event that changes a roster, a counter or a capacity changes one of them too. Two equal
   * readings therefore prove that no exported value changed between them.
   */
  private record VersionedState(
      List<String> courseIds,
      Map<String, Integer> capacityVersions,
      Map<String, List<String>> crossListings,
      Map<String, Student.Schedule> schedules,
      Map<String, Integer> departureCounts) {}

  private static final int MAX_PENDING_COUNT = 2048;
  private static final int PAGE_SIZE = 2000;

  /** Consecutive requests to one shard share packets, and the confirmation of its leader's term. */
  private static final int REQUESTS_PER_SHARD = 128;

  private final TenureClient client;
  private final RequestPipeline pipeline = new RequestPipeline(MAX_PENDING_COUNT);

  EventStateReader(TenureClient client) {
    this.client = client;
  }

  @Override
  public State readState() throws IOException {
    try {
      return readUnchangedState();
    } catch (CompletionException e) {
      // The cluster rejects the call of a method that its application lacks with this class.
      if (e.getCause() instanceof IllegalArgumentException cause) {
        throw new InputException(
            cause.getMessage() + "; run 'tenure deploy' with this version's registration.jar", e);
      }
      throw e;
    }
  }

  private State readUnchangedState() throws IOException {
    VersionedState versions = readVersionedState();
    Set<String> sectionIds = versions.capacityVersions().keySet();
    State state =
        new State(
            callEach(Quota.class, versions.departureCounts().keySet(), Quota::getUsed),
            callEach(Course.class, versions.courseIds(), Course::getEnrolled),
            callEach(Section.class, sectionIds, Section::getRoster),
            callEach(Section.class, sectionIds, Section::getSeats),
            versions.schedules(),
            versions.crossListings());
    if (!readVersionedState().equals(versions)) {
      throw new IOException(
          "the state changed during the export, so no file was written; stop the clients that"
              + " write and export again, or omit --by-events");
    }
    return state;
  }

  private VersionedState readVersionedState() {
    List<String> departmentIds = listDepartmentIds();
    List<String> courseIds =
        listMemberIds(Department.class, departmentIds, Department::getCourseIds);
    List<String> sectionIds = listMemberIds(Course.class, courseIds, Course::getSectionIds);
    return new VersionedState(
        courseIds,
        callEach(Section.class, sectionIds, Section::getCapacityVersion),
        callEach(Department.class, departmentIds, Department::getCrossListedSectionIds),
        callEach(Student.class, listStudentIds(departmentIds), Student::getSchedule),
        // These follow listStudentIds, which can miss a student who changes departments meanwhile.
        callEach(Department.class, departmentIds, Department::getDepartureCount));
  }

  /** Throws {@link InputException} unless the catalog is complete. */
  private List<String> listDepartmentIds() {
    Optional<Boolean> isImportComplete = Importer.readCompletion(client, pipeline);
    List<String> departmentIds;
    try {
      departmentIds = pipeline.call(() -> client.submit(UNIVERSITY, University::getDepartmentIds));
    } catch (RegistrationException e) {
      throw new InputException(INCOMPLETE_MESSAGE, e);
    }
    // A university that was built by single requests has departments and no import.
    if (!isImportComplete.orElse(!departmentIds.isEmpty())) {
      throw new InputException(INCOMPLETE_MESSAGE);
    }
    return departmentIds;
  }

  /** Reads one page from every department at a time, until each has returned a short page. */
  private Set<String> listStudentIds(List<String> departmentIds) {
    Set<String> studentIds = ConcurrentHashMap.newKeySet();
    Map<Ref<Department>, String> cursors = new ConcurrentHashMap<>();
    departmentIds.forEach(id -> cursors.put(Ref.of(Department.class, id), ""));
    while (!cursors.isEmpty()) {
      Map.copyOf(cursors)
          .forEach((department, cursor) ->
              pipeline.submit(
                  () -> client.submit(department, Department::getStudentIds, cursor, PAGE_SIZE),
                  outcome -> {
                    List<String> page = outcome.getOrThrow();
                    studentIds.addAll(page);
                    cursors.compute(
                        department, (_, _) -> page.size() < PAGE_SIZE ? null : page.getLast());
                  }));
      pipeline.awaitCompletion();
    }
    return studentIds;
  }

  /** Returns the ids sorted, since the order of a result map depends on that of the replies. */
  private <T> List<String> listMemberIds(
      Class<T> ownerType, List<String> ownerIds, Function0<T, List<String>> method) {
    return callEach(ownerType, ownerIds, method).values().stream()
        .flatMap(List::stream)
        .sorted()
        .toList();
  }

  private <T, R> Map<String, R> callEach(
      Class<T> type, Collection<String> ids, Function0<T, R> method) {
    Map<String, R> results = new ConcurrentHashMap<>(ids.size());
    for (Batch<Integer, String> batch :
        Batch.partitionRows(
            ids, id -> client.getHashShard(Ref.of(type, id)), _ -> 1, REQUESTS_PER_SHARD)) {
      for (String id : batch.rows()) {
        pipeline.submit(
            () -> client.submit(Ref.of(type, id), method),
            outcome -> results.put(id, outcome.getOrThrow()));
      }
    }
    pipeline.awaitCompletion();
    return results;
  }
}
