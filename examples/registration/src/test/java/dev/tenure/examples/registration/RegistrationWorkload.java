package dev.tenure.examples.registration;

import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.Ref;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.history.Operation;
import dev.tenure.testkit.history.SerialModelChecker;
import dev.tenure.testkit.scenario.Workload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Registration on a catalog so small that every limit binds, checked against {@link
 * RegistrationModel}.
 */
public final class RegistrationWorkload implements Workload<RegistrationCommand> {
  private static final Ref<University> UNIVERSITY = Ref.of(University.class, "university");
  private static final List<String> DEPARTMENT_IDS = List.of("d0", "d1");
  private static final List<String> STUDENT_IDS = List.of("s0", "s1", "s2", "s3", "s4", "s5");
  private static final int CREDITS_PER_COURSE = 3;

  private final List<Listing> sections = new ArrayList<>();
  private final Set<RegistrationModel.Membership> memberships = new HashSet<>();

  /** The sections that commands name. The fewer there are, the more drops and swaps commit. */
  private final List<Listing> activeSections = new ArrayList<>();

  private RegistrationModel.Limits limits;

  @Override
  public Class<?> getApplicationClass() {
    return University.class;
  }

  @Override
  public void createContexts(TenureClient client, RandomGenerator random) {
    limits =
        new RegistrationModel.Limits(
            CREDITS_PER_COURSE * random.nextInt(2, 5),
            random.nextInt(1, 5),
            random.nextInt(2, 7),
            random.nextInt(3, 10));
    client.create(University::new, UNIVERSITY.getId());
    for (String departmentId : DEPARTMENT_IDS) {
      Ref<Department> department =
          client.create(Department::new, departmentId, departmentId, limits.quota());
      client.call(UNIVERSITY, University::addDepartment, asContext(department));
      createCourse(client, department, departmentId + "c0", random);
      createCourse(client, department, departmentId + "c1", random);
    }
    random
        .ints(0, sections.size())
        .distinct()
        .limit(2L << random.nextInt(3))
        .forEach(index -> activeSections.add(sections.get(index)));
    for (String studentId : STUDENT_IDS) {
      List<Department> departments = new ArrayList<>();
      for (String departmentId :
          DEPARTMENT_IDS.subList(0, random.nextInt(DEPARTMENT_IDS.size()) + 1)) {
        memberships.add(new RegistrationModel.Membership(studentId, departmentId));
        departments.add(asContext(Ref.of(Department.class, departmentId)));
      }
      client.call(
          UNIVERSITY,
          University::admitStudent,
          asContext(client.create(Student::new, studentId, limits.maxCredits())),
          departments);
    }
  }

  @Override
  public RegistrationCommand generateCommand(RandomGenerator random) {
    RegistrationCommand.Kind kind =
        switch (random.nextInt(7)) {
          case 0, 1 -> RegistrationCommand.Kind.ENROLL;
          case 2, 3 -> RegistrationCommand.Kind.SWAP;
          case 4 -> RegistrationCommand.Kind.DROP;
          default -> pickElement(List.of(RegistrationCommand.Kind.values()), random);
        };
    return new RegistrationCommand(
        kind,
        pickElement(STUDENT_IDS, random),
        pickElement(activeSections, random),
        pickElement(activeSections, random),
        random.nextInt(1, 5));
  }

  @Override
  public CompletableFuture<? extends Outcome<?>> submitCommand(
      TenureClient client, RegistrationCommand command) {
    Ref<Student> student = Ref.of(Student.class, command.studentId());
    Ref<Section> section = Ref.of(Section.class, command.section().sectionId());
    Ref<Section> otherSection = Ref.of(Section.class, command.otherSection().sectionId());
    Ref<Department> department = Ref.of(Department.class, command.getDepartmentId());
    return switch (command.kind()) {
      case ENROLL ->
          client.submit(UNIVERSITY, University::enroll, asContext(student), asContext(section));
      case DROP ->
          client.submit(UNIVERSITY, University::drop, asContext(student), asContext(section));
      case SWAP ->
          client.submit(
              UNIVERSITY,
              University::swap,
              asContext(student),
              asContext(section),
              asContext(otherSection));
      case JOIN_DEPARTMENT ->
          client.submit(
              UNIVERSITY, University::joinDepartment, asContext(student), asContext(department));
      case LEAVE_DEPARTMENT ->
          client.submit(
              UNIVERSITY, University::leaveDepartment, asContext(student), asContext(department));
      case SET_CAPACITY -> client.submit(section, Section::setCapacity, command.capacity());
      case GET_SCHEDULE -> client.submit(student, Student::getSchedule);
      case GET_SEATS -> client.submit(section, Section::getSeats);
      case GET_ROSTER -> client.submit(section, Section::getRoster);
      case AUDIT_DEPARTMENT -> client.submit(department, Department::auditEnrollments);
    };
  }

  @Override
  public Object describeRejection(Throwable exception) {
    return exception instanceof RegistrationException rejection
        ? rejection.getReason()
        : exception.toString();
  }

  @Override
  public List<RegistrationCommand> createFinalReads() {
    List<RegistrationCommand> reads = new ArrayList<>();
    for (String studentId : STUDENT_IDS) {
      reads.add(
          new RegistrationCommand(
              RegistrationCommand.Kind.GET_SCHEDULE,
              studentId,
              sections.getFirst(),
              sections.getFirst(),
              0));
    }
    for (Listing section : sections) {
      reads.add(
          new RegistrationCommand(RegistrationCommand.Kind.GET_ROSTER, "", section, section, 0));
      reads.add(
          new RegistrationCommand(RegistrationCommand.Kind.GET_SEATS, "", section, section, 0));
    }
    for (Listing section : List.of(sections.getFirst(), sections.getLast())) {
      reads.add(
          new RegistrationCommand(
              RegistrationCommand.Kind.AUDIT_DEPARTMENT, "", section, section, 0));
    }
    return reads;
  }

  @Override
  public void checkHistory(
      List<Operation<RegistrationCommand>> history,
      List<Operation<RegistrationCommand>> finalReads) {
    SerialModelChecker.checkHistory(
        history,
        RegistrationModel::applyCommand,
        new RegistrationModel(limits, Set.of(), memberships, Map.of(), Map.of()));
  }

  private void createCourse(
      TenureClient client, Ref<Department> department, String courseId, RandomGenerator random) {
    List<Section.Definition> definitions = new ArrayList<>();
    for (String sectionId : List.of(courseId + "x0", courseId + "x1")) {
      int startMinute = 60 * random.nextInt(8, 18);
      Meeting meeting = new Meeting("M", startMinute, startMinute + 60);
      definitions.add(new Section.Definition(sectionId, limits.sectionCapacity(), meeting));
      sections.add(
          new Listing(sectionId, courseId, department.getId(), CREDITS_PER_COURSE, meeting));
    }
    client.call(
        department,
        Department::addCourse,
        new Course.Definition(courseId, courseId, CREDITS_PER_COURSE, limits.courseCapacity()),
        definitions);
  }

  private static <T> T pickElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
