package dev.tenure.examples.registration.cli;

import static java.util.Objects.requireNonNull;

import dev.tenure.examples.registration.Listing;
import dev.tenure.examples.registration.cli.Catalog.SectionRow;
import dev.tenure.examples.registration.cli.Catalog.StudentRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/**
 * Generates the opening of registration: Poisson arrivals of enrolls, swaps and drops, of which 30%
 * ask for the catalog's first department, and more for the first sections of each department.
 *
 * <p>It tracks schedules and section occupancy as if the requests ran in order, so that most swaps
 * and drops name a section that the student holds.
 */
final class TraceGenerator {
  private static final double HOT_SHARE = 0.3;
  private static final double SWAP_SHARE = 0.35;
  private static final double DROP_SHARE = 0.1;
  private static final int MAX_SAMPLE_COUNT = 16;

  private final Catalog catalog;
  private final RandomGenerator random;
  private final List<String> departmentIds;
  private final Map<String, List<StudentRow>> studentsByDepartmentId = new HashMap<>();
  private final Map<String, List<Listing>> listingsByDepartmentId = new HashMap<>();
  private final Map<String, List<Listing>> schedules = new HashMap<>();
  private final Map<String, Integer> sectionCounts = new HashMap<>();

  TraceGenerator(Catalog catalog, RandomGenerator random) {
    this.catalog = catalog;
    this.random = random;
    for (StudentRow student : catalog.students().values()) {
      student.departmentIds().forEach(id -> getList(studentsByDepartmentId, id).add(student));
    }
    for (SectionRow section : catalog.sections().values()) {
      getList(listingsByDepartmentId, section.listing().departmentId()).add(section.listing());
    }
    departmentIds =
        catalog.departments().keySet().stream()
            .filter(studentsByDepartmentId::containsKey)
            .toList();
  }

  void writeTrace(Path file, int requestsPerSecond, int warmUpSeconds, int seconds)
      throws IOException {
    DoubleStream timesUs =
        DoubleStream.iterate(
            -warmUpSeconds * 1e6,
            timeUs -> timeUs < seconds * 1e6,
            timeUs -> timeUs + random.nextExponential() * 1e6 / requestsPerSecond);
    CsvTable.writeRows(
        file, Trace.COLUMNS, timesUs.mapToObj(timeUs -> generateRow((long) Math.floor(timeUs))));
  }

  private List<?> generateRow(long timeUs) {
    String departmentId =
        departmentIds.get(
            random.nextDouble() < HOT_SHARE ? 0 : random.nextInt(1, departmentIds.size()));
    double draw = random.nextDouble();
    boolean needsEnrollment = draw < SWAP_SHARE + DROP_SHARE;
    StudentRow student = sampleStudent(departmentId, needsEnrollment);
    List<Listing> schedule = getList(schedules, student.id());
    if (!needsEnrollment || schedule.isEmpty()) {
      Listing added = sampleListing(departmentId, student);
      addIfAllowed(student, added);
      return List.of(timeUs, Operation.ENROLL, student.id(), added.sectionId(), "");
    }
    Listing dropped = schedule.remove(random.nextInt(schedule.size()));
    sectionCounts.merge(dropped.sectionId(), -1, Integer::sum);
    if (draw < DROP_SHARE) {
      return List.of(timeUs, Operation.DROP, student.id(), dropped.sectionId(), "");
    }
    Listing added = sampleListing(departmentId, student);
    if (!addIfAllowed(student, added)) {
      addIfAllowed(student, dropped);
    }
    return List.of(timeUs, Operation.SWAP, student.id(), dropped.sectionId(), added.sectionId());
  }

  private StudentRow sampleStudent(String departmentId, boolean needsEnrollment) {
    List<StudentRow> students = getList(studentsByDepartmentId, departmentId);
    return sampleMatching(
        () -> students.get(random.nextInt(students.size())),
        student -> !needsEnrollment || !getList(schedules, student.id()).isEmpty());
  }

  private Listing sampleListing(String departmentId, StudentRow student) {
    List<Listing> listings = getList(listingsByDepartmentId, departmentId);
    return sampleMatching(
        () -> listings.get((int) (listings.size() * Math.pow(random.nextDouble(), 2))),
        listing -> fitsSchedule(student, listing));
  }

  /** Returns the first sample that satisfies {@code condition}, or the last one that was drawn. */
  private static <T> T sampleMatching(Supplier<T> sampler, Predicate<T> condition) {
    T sample = sampler.get();
    for (int count = 1; count < MAX_SAMPLE_COUNT && !condition.test(sample); count++) {
      sample = sampler.get();
    }
    return sample;
  }

  private boolean fitsSchedule(StudentRow student, Listing listing) {
    return EnrollmentValidator.findScheduleViolation(
            student, getList(schedules, student.id()), listing)
        == null;
  }

  private boolean addIfAllowed(StudentRow student, Listing listing) {
    int capacity = requireNonNull(catalog.sections().get(listing.sectionId())).capacity();
    if (!fitsSchedule(student, listing)
        || sectionCounts.getOrDefault(listing.sectionId(), 0) >= capacity) {
      return false;
    }
    getList(schedules, student.id()).add(listing);
    sectionCounts.merge(listing.sectionId(), 1, Integer::sum);
    return true;
  }

  private static <T> List<T> getList(Map<String, List<T>> listsById, String id) {
    return listsById.computeIfAbsent(id, _ -> new ArrayList<>());
  }
}
