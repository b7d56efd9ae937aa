package dev.tenure.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.chaos.ChaosCluster;
import dev.tenure.client.Outcome;
import dev.tenure.examples.registration.Reason;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Contention in the registration example, with its contexts scattered over six servers. */
@ExtendWith(SharedCluster.class)
final class RegistrationIT {
  @ParameterizedTest
  @CsvSource({"2, 500", "3, 300"})
  void opposingSwapsAllCommit(int sectionCount, int swapsPerSection, ChaosCluster cluster) {
    RegistrationFixture fixture = new RegistrationFixture(cluster, "ring" + sectionCount);
    List<Ref<Section>> sections =
        Stream.generate(() -> fixture.createSection(2 * swapsPerSection))
            .limit(sectionCount)
            .toList();
    List<List<Ref<Student>>> rosters =
        sections.stream()
            .map(section -> fixture.createEnrolledStudents(swapsPerSection, section))
            .toList();

    List<CompletableFuture<Outcome<Integer>>> swaps = new ArrayList<>();
    for (int position = 0; position < swapsPerSection; position++) {
      for (int index = 0; index < sectionCount; index++) {
        swaps.add(
            fixture.swap(
                rosters.get(index).get(position),
                sections.get(index),
                sections.get((index + 1) % sectionCount)));
      }
    }

    assertThat(swaps).map(swap -> swap.join().getOrThrow()).containsOnly(2);
    for (int index = 0; index < sectionCount; index++) {
      assertThat(fixture.readRoster(sections.get((index + 1) % sectionCount)))
          .containsExactlyInAnyOrderElementsOf(rosters.get(index));
    }
    fixture.assertEnrollmentCount(sectionCount * swapsPerSection);
  }

  @Test
  void thousandStudentsRacingForThirtySeatsGetThirty(ChaosCluster cluster) {
    RegistrationFixture fixture = new RegistrationFixture(cluster, "race");
    Ref<Section> section = fixture.createSection(30);

    Map<Ref<Student>, CompletableFuture<Outcome<Integer>>> enrollments = new LinkedHashMap<>();
    fixture
        .createStudents(1_000)
        .forEach(student -> enrollments.put(student, fixture.enroll(student, section)));

    List<Ref<Student>> enrolledStudents = new ArrayList<>();
    enrollments.forEach((student, enrollment) -> {
      if (enrollment.join() instanceof Outcome.Committed) {
        enrolledStudents.add(student);
      } else {
        assertSectionFull(enrollment.join());
      }
    });
    assertThat(enrolledStudents)
        .hasSize(30)
        .containsExactlyInAnyOrderElementsOf(fixture.readRoster(section));
    fixture.assertEnrollmentCount(30);
  }

  @Test
  void exceptionBetweenDropAndAddLeavesNothing(ChaosCluster cluster) {
    RegistrationFixture fixture = new RegistrationFixture(cluster, "rollback");
    Ref<Section> original = fixture.createSection(1);
    Ref<Section> full = fixture.createSection(0);
    Ref<Section> free = fixture.createSection(1);
    Ref<Student> student = fixture.createEnrolledStudents(1, original).getFirst();
    Student.Schedule schedule = fixture.readSchedule(student);

    assertSectionFull(fixture.swap(student, original, full).join());
    assertThat(fixture.readSchedule(student)).isEqualTo(schedule);
    assertThat(fixture.readRoster(original)).containsExactly(student);
    fixture.assertEnrollmentCount(1);

    assertThat(fixture.swap(student, original, free).join().getOrThrow()).isEqualTo(2);
    assertThat(fixture.readRoster(original)).isEmpty();
    assertThat(fixture.readRoster(free)).containsExactly(student);
  }

  private static void assertSectionFull(Outcome<?> outcome) {
    assertThatThrownBy(outcome::getOrThrow)
        .isInstanceOfSatisfying(
            RegistrationException.class,
            exception -> assertThat(exception.getReason()).isEqualTo(Reason.SECTION_FULL));
  }
}
