package dev.tenure.examples.registration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WaitlistTest extends RegistrationFixture {
  private static final Ref<Section> SECTION = Ref.of(Section.class, "algebra-1");

  @BeforeEach
  void fillSectionAndWaitlist() {
    enroll("s1", "algebra-1");
    joinWaitlist("s2");
    joinWaitlist("s3");
  }

  @Test
  void freedSeatIsReservedForTheFirstWaitingStudent() {
    drop("s1", "algebra-1");
    assertWaitlist(List.of("s2"), List.of("s3"));
    assertThat(client.call(SECTION, Section::getSeats)).isEqualTo(new Section.Seats(0, 1));
    assertRejected(Reason.SECTION_FULL, () -> enroll("s1", "algebra-1"));
    assertRejected(Reason.NO_OFFER, () -> acceptOffer("s3"));
    acceptOffer("s2");
    assertThat(client.call(SECTION, Section::getRoster)).containsExactly("s2");
    assertWaitlist(List.of(), List.of("s3"));
  }

  @Test
  void offerExpiresAcrossAFailoverAndPassesToTheNextStudent(SimulatedCluster cluster) {
    drop("s1", "algebra-1");
    cluster.awaitLeader(Ref.of(Student.class, "s1")).crash();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.advanceClock(Section.OFFER_DURATION);
    assertWaitlist(List.of("s3"), List.of());
    assertRejected(Reason.NO_OFFER, () -> acceptOffer("s2"));
    cluster.advanceClock(Section.OFFER_DURATION);
    assertRejected(Reason.SECTION_NOT_FULL, () -> joinWaitlist("s1"));
  }

  @Test
  void offersArePublishedInOrderForEachStudent(SimulatedCluster cluster) {
    drop("s1", "algebra-1");
    cluster.advanceClock(Section.OFFER_DURATION);
    client.call(SECTION, Section::setCapacity, 0);

    assertThat(cluster.listMessages(Offer.TOPIC, Offer.class))
        .map(message -> message.getKey() + " " + message.getValue().status())
        .containsExactly("s2 OFFERED", "s2 EXPIRED", "s3 OFFERED", "s3 REVOKED");
  }

  @Test
  void declinedOfferDoesNotExpireALaterOne(SimulatedCluster cluster) {
    client.call(SECTION, Section::leaveWaitlist, "s3");
    client.call(SECTION, Section::setCapacity, 2);
    joinWaitlist("s3");
    cluster.advanceClock(Section.OFFER_DURATION.minusHours(1));
    client.call(SECTION, Section::leaveWaitlist, "s2");
    joinWaitlist("s2");
    drop("s1", "algebra-1");
    cluster.advanceClock(Duration.ofHours(2));
    assertWaitlist(List.of("s2", "s3"), List.of());
  }

  @Test
  void lowerCapacityReturnsTheNewestOfferToTheWaitlist(SimulatedCluster cluster) {
    client.call(SECTION, Section::setCapacity, 2);
    cluster.advanceClock(Duration.ofMinutes(1));
    client.call(SECTION, Section::setCapacity, 3);
    client.call(SECTION, Section::setCapacity, 2);
    assertWaitlist(List.of("s2"), List.of("s3"));
    acceptOffer("s2");
  }

  @Test
  void offersOfOneEventReturnToTheWaitlistInOrderOfArrival() {
    client.call(SECTION, Section::setCapacity, 3);
    client.call(SECTION, Section::setCapacity, 2);
    assertWaitlist(List.of("s2"), List.of("s3"));
    client.call(SECTION, Section::setCapacity, 1);
    assertWaitlist(List.of(), List.of("s2", "s3"));
  }

  @Test
  void seatThatIsNotFreedIsNotOffered() {
    swap("s1", "algebra-1", "algebra-1");
    enroll("s3", "optics-1");
    assertRejected(Reason.QUOTA_EXHAUSTED, () -> swap("s1", "algebra-1", "optics-1"));
    assertWaitlist(List.of(), List.of("s2", "s3"));
  }

  @Test
  void rejectedAcceptanceKeepsTheOffer() {
    enroll("s2", "logic-1");
    drop("s1", "algebra-1");
    assertRejected(Reason.TIME_CONFLICT, () -> acceptOffer("s2"));
    assertWaitlist(List.of("s2"), List.of("s3"));
  }

  @Test
  void studentJoinsAndLeavesOnlyOnce() {
    assertRejected(Reason.ALREADY_ENROLLED, () -> joinWaitlist("s1"));
    assertRejected(Reason.ALREADY_WAITLISTED, () -> joinWaitlist("s2"));
    assertRejected(Reason.NOT_A_MEMBER, () -> joinWaitlist("physicist"));
    assertRejected(Reason.NOT_WAITLISTED, () -> client.call(SECTION, Section::leaveWaitlist, "s1"));
  }

  @Test
  void acceptedOfferReplacesAnotherSectionOfTheCourse() {
    enroll("s2", "algebra-2");
    drop("s1", "algebra-1");
    acceptOffer("s2");
    assertThat(getSchedule("s2").sectionIds()).containsExactly("algebra-1");
    assertWaitlist(List.of(), List.of("s3"));
    enroll("s1", "algebra-2");
  }

  @Test
  void swapTakesTheOfferedSeat() {
    enroll("s2", "logic-1");
    drop("s1", "algebra-1");
    swap("s2", "logic-1", "algebra-1");
    assertThat(client.call(SECTION, Section::getRoster)).containsExactly("s2");
    assertWaitlist(List.of(), List.of("s3"));
  }

  @Test
  void enrollmentBesideAFreeSeatUsesTheOffer() {
    client.call(SECTION, Section::leaveWaitlist, "s3");
    client.call(SECTION, Section::setCapacity, 5);
    enroll("s2", "algebra-1");
    assertWaitlist(List.of(), List.of());
    assertThat(client.call(SECTION, Section::getSeats)).isEqualTo(new Section.Seats(2, 5));
  }

  @Test
  void offerHoldsItsSeatInTheCourseUntilItIsDeclined(SimulatedCluster cluster) {
    client.call(SECTION, Section::leaveWaitlist, "s3");
    drop("s1", "algebra-1");
    enroll("s1", "algebra-2");
    assertRejected(Reason.COURSE_FULL, () -> enroll("s3", "algebra-2"));
    assertThat(client.call(Ref.of(Course.class, "algebra"), Course::getEnrolled)).isEqualTo(1);
    client.call(SECTION, Section::leaveWaitlist, "s2");
    cluster.runUntilSettled();
    enroll("s3", "algebra-2");
  }

  @Test
  void studentWaitsForASeatInAFullCourse() {
    client.call(SECTION, Section::leaveWaitlist, "s2");
    client.call(SECTION, Section::leaveWaitlist, "s3");
    enroll("s2", "algebra-2");
    assertRejected(Reason.COURSE_FULL, () -> enroll("s3", "algebra-2"));
    joinWaitlist("s3", "algebra-2");
    assertRejected(Reason.NO_OFFER, () -> acceptOffer("s3", "algebra-2"));
    drop("s1", "algebra-1");
    assertRejected(Reason.COURSE_FULL, () -> enroll("s1", "algebra-1"));
    acceptOffer("s3", "algebra-2");
  }

  @Test
  void studentWaitsForASeatInAnExhaustedQuota() {
    enroll("s2", "optics-1");
    joinWaitlist("physicist", "optics-1");
    drop("s2", "optics-1");
    assertRejected(Reason.QUOTA_EXHAUSTED, () -> enroll("s3", "optics-1"));
    acceptOffer("physicist", "optics-1");
  }

  @Test
  void offerBeyondTheCourseCapacityReturnsToTheWaitlist(SimulatedCluster cluster) {
    client.call(SECTION, Section::setCapacity, 3);
    cluster.runUntilSettled();
    assertWaitlist(List.of("s2"), List.of("s3"));
    drop("s1", "algebra-1");
    acceptOffer("s3");
    acceptOffer("s2");
  }

  @Test
  void swapInAFullCourseLeavesTheSeatToTheFirstWaitingStudent() {
    enroll("s2", "algebra-2");
    swap("s1", "algebra-1", "algebra-2");
    assertRejected(Reason.SECTION_FULL, () -> swap("s1", "algebra-2", "algebra-1"));
    swap("s2", "algebra-2", "algebra-1");
    assertWaitlist(List.of(), List.of("s3"));
  }

  @Test
  void offerCannotBeExpiredEarly(SimulatedCluster cluster) {
    drop("s1", "algebra-1");
    assertRejected(
        Reason.OFFER_NOT_EXPIRED, () -> client.call(SECTION, Section::expireOffer, "s2"));
    assertWaitlist(List.of("s2"), List.of("s3"));
    cluster.advanceClock(Section.OFFER_DURATION);
    assertWaitlist(List.of("s3"), List.of());
  }

  private void joinWaitlist(String studentId) {
    joinWaitlist(studentId, "algebra-1");
  }

  private void joinWaitlist(String studentId, String sectionId) {
    client.call(university, University::joinWaitlist, asStudent(studentId), asSection(sectionId));
  }

  private void acceptOffer(String studentId, String sectionId) {
    client.call(university, University::acceptOffer, asStudent(studentId), asSection(sectionId));
  }

  private void acceptOffer(String studentId) {
    acceptOffer(studentId, "algebra-1");
  }

  private void assertWaitlist(List<String> expectedOffered, List<String> expectedWaiting) {
    assertThat(client.call(SECTION, Section::getWaitlist))
        .isEqualTo(new Section.Waitlist(expectedOffered, expectedWaiting));
  }
}
