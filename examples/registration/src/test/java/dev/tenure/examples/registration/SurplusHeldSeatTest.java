package dev.tenure.examples.registration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The seats of withdrawn offers are free before the section's follow-up releases them. */
@TenureTest({University.class, SurplusHeldSeatTest.Registrar.class})
class SurplusHeldSeatTest extends RegistrationFixture {
  private static final Ref<Registrar> REGISTRAR = Ref.of(Registrar.class, "registrar");

  /** Withdraws the offers of a section and makes a request in one event, before any follow-up. */
  @Context
  public static class Registrar {
    @Id final String id;
    private final University university;
    private final Section offeredSection;

    public Registrar(String id, University university, Section offeredSection) {
      this.id = id;
      this.university = university;
      this.offeredSection = offeredSection;
    }

    public void declineAndEnroll(Student student, Section section) {
      declineOffers();
      university.enroll(student, section);
    }

    public void revokeAndEnroll(Student student, List<Section> cart) {
      offeredSection.setCapacity(0);
      university.enrollCart(student, cart);
    }

    public void declineAndSwap(Student student, Section from, Section to) {
      declineOffers();
      university.swap(student, from, to);
    }

    public void declineAndJoin(Student student, Section section) {
      declineOffers();
      university.joinWaitlist(student, section);
    }

    public void declineAndAccept(Student student, Section section) {
      declineOffers();
      university.acceptOffer(student, section);
    }

    private void declineOffers() {
      offeredSection.getWaitlist().offeredStudentIds().forEach(offeredSection::leaveWaitlist);
    }
  }

  /** Two offers fill the course clay, and with one enrollment in ink they exhaust the quota. */
  @BeforeEach
  void holdSeats(SimulatedCluster cluster) {
    Ref<Department> art = addDepartment("art", 3);
    addCourse(art, "clay", 1, 2, defineSection("clay-1", 0), defineSection("clay-2", 9));
    addCourse(art, "ink", 1, 9, defineSection("ink-1", 9));
    List.of("a1", "a2", "a3", "a4", "a5", "a6").forEach(id -> addStudent(id, "art", "math"));
    enroll("a3", "ink-1");
    joinWaitlist("clay-1", "a1", "a2");
    client.call(Ref.of(Section.class, "clay-1"), Section::setCapacity, 2);
    cluster.runUntilSettled();
    client.create(
        Registrar::new, "registrar", TenureClient.asContext(university), asSection("clay-1"));
    assertRejected(Reason.COURSE_FULL, () -> enroll("a4", "clay-2"));
    assertRejected(Reason.QUOTA_EXHAUSTED, () -> enroll("a4", "ink-1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"clay-1", "clay-2", "ink-1"})
  void enrollmentTakesADeclinedSeat(String sectionId, SimulatedCluster cluster) {
    client.call(REGISTRAR, Registrar::declineAndEnroll, asStudent("a4"), asSection(sectionId));

    cluster.runUntilSettled();
    enroll("a5", "ink-1");
    assertRejected(Reason.QUOTA_EXHAUSTED, () -> enroll("a6", "ink-1"));
  }

  @Test
  void cartTakesRevokedSeats() {
    List<Section> cart = List.of(asSection("ink-1"), asSection("clay-2"));
    client.call(REGISTRAR, Registrar::revokeAndEnroll, asStudent("a4"), cart);

    assertThat(getSchedule("a4").sectionIds()).containsExactly("clay-2", "ink-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"clay-2", "ink-1"})
  void swapFromAnotherDepartmentTakesADeclinedSeat(String sectionId) {
    enroll("a4", "logic-1");
    declineAndSwap("a4", "logic-1", sectionId);

    assertThat(getSchedule("a4").sectionIds()).containsExactly(sectionId);
  }

  @Test
  void swapKeepsItsQuotaSeatAndWaitingStudentsGetTheDeclinedOnes(SimulatedCluster cluster) {
    joinWaitlist("ink-1", "a4", "a5", "a6");
    declineAndSwap("a3", "ink-1", "clay-2");

    cluster.runUntilSettled();
    assertThat(client.call(Ref.of(Section.class, "ink-1"), Section::getWaitlist))
        .isEqualTo(new Section.Waitlist(List.of("a4", "a5"), List.of("a6")));
  }

  @Test
  void waitingStudentsPrecedeANewEnrollment() {
    joinWaitlist("ink-1", "a4", "a5");
    Section ink = asSection("ink-1");

    assertRejected(
        Reason.QUOTA_EXHAUSTED,
        () -> client.call(REGISTRAR, Registrar::declineAndEnroll, asStudent("a6"), ink));
    client.call(REGISTRAR, Registrar::declineAndAccept, asStudent("a5"), ink);
  }

  @Test
  void nobodyWaitsForADeclinedSeat() {
    Section ink = asSection("ink-1");
    assertRejected(
        Reason.SECTION_NOT_FULL,
        () -> client.call(REGISTRAR, Registrar::declineAndJoin, asStudent("a4"), ink));
  }

  private void declineAndSwap(String studentId, String fromId, String toId) {
    client.call(
        REGISTRAR,
        Registrar::declineAndSwap,
        asStudent(studentId),
        asSection(fromId),
        asSection(toId));
  }

  private void joinWaitlist(String sectionId, String... studentIds) {
    for (String studentId : studentIds) {
      client.call(university, University::joinWaitlist, asStudent(studentId), asSection(sectionId));
    }
  }

  private static Section.Definition defineSection(String id, int capacity) {
    return new Section.Definition(id, capacity, new Meeting("", 0, 0));
  }
}
