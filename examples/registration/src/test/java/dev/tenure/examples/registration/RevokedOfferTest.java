package dev.tenure.examples.registration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TenureTest({University.class, RevokedOfferTest.Registrar.class})
class RevokedOfferTest extends RegistrationFixture {
  /** Makes two requests in one event, so that the second precedes the follow-up of the first. */
  @Context
  public static class Registrar {
    @Id private final String id;
    private final University university;

    public Registrar(String id, University university) {
      this.id = id;
      this.university = university;
    }

    public String getId() {
      return id;
    }

    public void revokeOffersAndJoin(Section section, Student student) {
      section.setCapacity(1);
      university.joinWaitlist(student, section);
    }

    public void raiseCapacityAndAccept(Section section, Student student) {
      section.setCapacity(2);
      university.acceptOffer(student, section);
    }

    /** Returns two timer ids, each of which ends with its index among the event's timers. */
    public List<String> joinBetweenTimers(Section section, Student student) {
      String firstId = scheduleTimer();
      university.joinWaitlist(student, section);
      return List.of(firstId, scheduleTimer());
    }

    private String scheduleTimer() {
      return Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Registrar::getId).id();
    }

    public void revokeOffersAndDrop(Section section, Student student) {
      section.setCapacity(1);
      university.drop(student, section);
    }
  }

  @Test
  void newerOfferDoesNotTakeTheHeldSeatOfAnAcceptedOne() {
    Section section = asSection("algebra-1");
    enroll("s1", "algebra-1");
    client.call(university, University::joinWaitlist, asStudent("s2"), section);
    client.call(university, University::joinWaitlist, asStudent("s3"), section);
    drop("s1", "algebra-1");
    enroll("s1", "algebra-2");

    client.call(createRegistrar(), Registrar::raiseCapacityAndAccept, section, asStudent("s2"));

    assertThat(getSchedule("s2").sectionIds()).containsExactly("algebra-1");
  }

  @Test
  void exhaustedQuotaGetsNoOffersThatMustBeRevoked() {
    enroll("s1", "optics-1");

    List<String> timerIds =
        client.call(
            createRegistrar(),
            Registrar::joinBetweenTimers,
            asSection("optics-1"),
            asStudent("s2"));

    assertThat(timerIds.getFirst()).endsWith("00");
    assertThat(timerIds.getLast()).endsWith("01");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quotaSeatPassesToAnotherCourse(boolean isDrop, SimulatedCluster cluster) {
    Ref<Department> art = addDepartment("art", 3);
    Meeting meeting = new Meeting("", 0, 0);
    addCourse(art, "clay", 1, 9, new Section.Definition("clay-1", 1, meeting));
    addCourse(art, "ink", 1, 9, new Section.Definition("ink-1", 9, meeting));
    List.of("a1", "a2", "a3", "a4", "a5").forEach(id -> addStudent(id, "art"));
    Section clay = asSection("clay-1");
    enroll("a1", "clay-1");
    client.call(university, University::joinWaitlist, asStudent("a2"), clay);
    client.call(university, University::joinWaitlist, asStudent("a3"), clay);
    client.call(Ref.of(Section.class, "clay-1"), Section::setCapacity, 3);
    cluster.runUntilSettled();
    client.call(university, University::joinWaitlist, asStudent("a4"), asSection("ink-1"));
    Ref<Registrar> registrar = createRegistrar();

    if (isDrop) {
      client.call(registrar, Registrar::revokeOffersAndDrop, clay, asStudent("a1"));
    } else {
      client.call(registrar, Registrar::revokeOffersAndJoin, clay, asStudent("a5"));
    }
    cluster.runUntilSettled();

    assertThat(client.call(Ref.of(Section.class, "ink-1"), Section::getWaitlist))
        .isEqualTo(new Section.Waitlist(List.of("a4"), List.of()));
  }

  private Ref<Registrar> createRegistrar() {
    return client.create(Registrar::new, "registrar", TenureClient.asContext(university));
  }
}
