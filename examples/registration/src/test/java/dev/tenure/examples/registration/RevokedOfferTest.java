package dev.tenure.examples.registration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.List;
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

    public void revokeOffersAndDrop(Section section, Student student) {
      section.setCapacity(1);
      university.drop(student, section);
    }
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
    Ref<Registrar> registrar =
        client.create(Registrar::new, "registrar", TenureClient.asContext(university));

    if (isDrop) {
      client.call(registrar, Registrar::revokeOffersAndDrop, clay, asStudent("a1"));
    } else {
      client.call(registrar, Registrar::revokeOffersAndJoin, clay, asStudent("a5"));
    }
    cluster.runUntilSettled();

    assertThat(client.call(Ref.of(Section.class, "ink-1"), Section::getWaitlist))
        .isEqualTo(new Section.Waitlist(List.of("a4"), List.of()));
  }
}
