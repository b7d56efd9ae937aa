package dev.tenure.benchmarks.registration;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * The steps of which hostile cases consist. Each step returns trace rows without their time.
 *
 * <p>The sampler remembers the enrollments that it has <em>requested</em>, and draws drops and
 * swaps from them. It cannot know which of two racing requests gets a last seat, so it later drops
 * both. Dropping only the predicted winner would leak seats until none turned over.
 */
final class RequestSampler {
  static final int HOT_SECTION = 0;

  private static final int HOT_PERCENT = 30;
  private static final int MAX_SAMPLE_COUNT = 8;
  private static final int HOT_SECTION_DEMAND = 200;
  private static final int MAX_GUEST_COUNT = 100;

  private record Enrollment(int student, int section) {
    int getDepartment() {
      return section / HostileCatalog.SECTIONS_PER_DEPARTMENT;
    }

    String formatArguments() {
      return "s" + student + ",x" + section + ",";
    }
  }

  private final HostileCatalog catalog;
  private final RandomGenerator random;
  private final Map<Integer, List<Enrollment>> enrollmentsByDepartment = new HashMap<>();
  private final Map<Integer, List<Enrollment>> enrollmentsByStudent = new HashMap<>();
  private final List<Enrollment> hotSectionEnrollments = new ArrayList<>();
  private final List<String> guestMemberships = new ArrayList<>();

  /**
   * The latest enrollments in open departments, which are not swapped or dropped yet. A swap that
   * overtook its enroll would be rejected, and so would every later swap of that seat.
   */
  private final Queue<Enrollment> recentEnrollments = new ArrayDeque<>();

  private final int maxRecentCount;

  RequestSampler(HostileCatalog catalog, int requestsPerSecond, RandomGenerator random) {
    this.maxRecentCount = requestsPerSecond;
    this.catalog = catalog;
    this.random = random;
  }

  boolean sampleChance(double percent) {
    return random.nextDouble(100) < percent;
  }

  /**
   * Returns an open department: 30% of the time the one with {@code hotIndex}, modulo their count.
   */
  int sampleDepartment(int hotIndex) {
    int count = catalog.getOpenDepartmentCount();
    return Math.floorMod(
        hotIndex + (sampleChance(HOT_PERCENT) ? 0 : random.nextInt(1, count)), count);
  }

  /** Returns an enroll (45%), a swap (35%, a quarter of them across departments) or a drop. */
  String sampleWrite(int department) {
    int percentile = random.nextInt(100);
    if (percentile < 45 || getEnrollments(department).isEmpty()) {
      return sampleEnroll(sampleStudent(department), department);
    }
    return percentile < 80
        ? sampleSwap(department, sampleChance(25))
        : sampleDrop(getEnrollments(department));
  }

  String sampleSwap(int department, boolean crossesDepartments) {
    if (getEnrollments(department).isEmpty()) {
      return sampleEnroll(sampleStudent(department), department);
    }
    Enrollment dropped = removeEnrollment(getEnrollments(department));
    List<Integer> memberships = catalog.getDepartments(dropped.student());
    int otherDepartment = memberships.get(memberships.getFirst() == department ? 1 : 0);
    Enrollment added =
        requestEnrollment(dropped.student(), crossesDepartments ? otherDepartment : department);
    if (!catalog.isOpen(department)) {
      // The swap may well be rejected, and then the old seat is still to be dropped.
      addEnrollment(getEnrollments(department), dropped);
    }
    return "swap," + dropped.formatArguments() + "x" + added.section();
  }

  /** Returns a request to the quota department, whose demand is 125% of its quota. */
  String sampleQuotaTurnover() {
    return sampleTurnover(catalog.getQuotaDepartment(), catalog.getTurnoverQuota() * 5 / 4);
  }

  /** Returns a request to a limited department, whose demand is twice its quota. */
  String sampleLimitedWrite() {
    int department = catalog.sampleLimitedDepartment(random);
    return sampleChance(10)
        ? sampleSwap(department, false)
        : sampleTurnover(department, 2 * HostileCatalog.SMALL_QUOTA);
  }

  String sampleHotSectionWrite() {
    if (shouldDrop(hotSectionEnrollments, HOT_SECTION_DEMAND)) {
      return sampleDrop(hotSectionEnrollments);
    }
    Enrollment enrollment =
        new Enrollment(sampleStudent(HostileCatalog.HOT_DEPARTMENT), HOT_SECTION);
    addEnrollment(hotSectionEnrollments, enrollment);
    return "enroll," + enrollment.formatArguments();
  }

  /**
   * Returns racing requests of one student: a drop, a duplicated enroll, another enroll and a read.
   */
  List<String> sampleStudentBurst(int department) {
    if (getEnrollments(department).isEmpty()) {
      return List.of(sampleWrite(department));
    }
    Enrollment dropped = removeEnrollment(getEnrollments(department));
    int student = dropped.student();
    String enroll = sampleEnroll(student, department);
    return List.of(
        "drop," + dropped.formatArguments(),
        enroll,
        enroll,
        sampleEnroll(student, department),
        "get_schedule,s" + student + ",,");
  }

  String sampleSmallRead(int department) {
    return random.nextBoolean()
        ? "get_schedule,s" + sampleStudent(department) + ",,"
        : "get_seats,x" + sampleSection(department) + ",,";
  }

  String sampleRosterRead(int department) {
    return "get_roster,x" + sampleSection(department) + ",,";
  }

  /**
   * Returns a request that a student joins {@code department}, or that an earlier joiner leaves.
   */
  String sampleMembershipChange(int department) {
    if (guestMemberships.size() >= MAX_GUEST_COUNT) {
      return "leave_department," + guestMemberships.removeFirst();
    }
    int student;
    do {
      student = sampleStudent(catalog.getQuotaDepartment());
    } while (catalog.getDepartments(student).contains(department));
    guestMemberships.add("s" + student + ",d" + department + ",");
    return "join_department," + guestMemberships.getLast();
  }

  private String sampleTurnover(int department, int demand) {
    List<Enrollment> enrollments = getEnrollments(department);
    return shouldDrop(enrollments, demand)
        ? sampleDrop(enrollments)
        : sampleEnroll(sampleStudent(department), department);
  }

  /**
   * Keeps the size of {@code enrollments} within 10% of {@code demand}, once it has grown to that.
   */
  private boolean shouldDrop(List<Enrollment> enrollments, int demand) {
    return enrollments.size() > demand * random.nextDouble(0.9, 1.1);
  }

  private String sampleEnroll(int student, int department) {
    return "enroll," + requestEnrollment(student, department).formatArguments();
  }

  private String sampleDrop(List<Enrollment> enrollments) {
    return "drop," + removeEnrollment(enrollments).formatArguments();
  }

  private Enrollment requestEnrollment(int student, int department) {
    int section = sampleSection(department);
    for (int count = 1; count < MAX_SAMPLE_COUNT && !fitsSchedule(student, section); count++) {
      section = sampleSection(department);
    }
    Enrollment enrollment = new Enrollment(student, section);
    getSchedule(student).add(enrollment);
    (catalog.isOpen(department) ? recentEnrollments : getEnrollments(department)).add(enrollment);
    if (recentEnrollments.size() > maxRecentCount) {
      Enrollment oldest = recentEnrollments.remove();
      getEnrollments(oldest.getDepartment()).add(oldest);
    }
    return enrollment;
  }

  private boolean fitsSchedule(int student, int section) {
    return getSchedule(student).stream()
        .allMatch(held -> catalog.areCompatible(held.section(), section));
  }

  private void addEnrollment(List<Enrollment> enrollments, Enrollment enrollment) {
    enrollments.add(enrollment);
    getSchedule(enrollment.student()).add(enrollment);
  }

  private Enrollment removeEnrollment(List<Enrollment> enrollments) {
    Enrollment enrollment;
    if (catalog.isOpen(enrollments.getFirst().getDepartment())) {
      Collections.swap(enrollments, random.nextInt(enrollments.size()), enrollments.size() - 1);
      enrollment = enrollments.removeLast();
    } else {
      // Oldest first: a drop that overtook its enroll would leave a scarce seat taken for good.
      enrollment = enrollments.removeFirst();
    }
    getSchedule(enrollment.student()).remove(enrollment);
    return enrollment;
  }

  private int sampleStudent(int department) {
    List<Integer> students = catalog.getStudents(department);
    return students.get(random.nextInt(students.size()));
  }

  /** Returns a section. The first quarter of a department's sections get half of its requests. */
  private int sampleSection(int department) {
    return (int)
        (HostileCatalog.SECTIONS_PER_DEPARTMENT * (department + Math.pow(random.nextDouble(), 2)));
  }

  private List<Enrollment> getEnrollments(int department) {
    return enrollmentsByDepartment.computeIfAbsent(department, _ -> new ArrayList<>());
  }

  private List<Enrollment> getSchedule(int student) {
    return enrollmentsByStudent.computeIfAbsent(student, _ -> new ArrayList<>());
  }
}
