package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.core.environment.Channel;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import dev.tenure.testkit.simulation.PacketFilter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cost of listing a class with one instance, beside the instances of another class. */
@TenureTest(SmallClassListingTest.School.class)
class SmallClassListingTest {
  @Context
  public static class School {
    @Id final String id;
    private final List<Student> students = new ArrayList<>();

    public School(String id) {
      this.id = id;
    }

    public void addStudents(int count) {
      for (int index = 0; index < count; index++) {
        students.add(new Student("student" + students.size()));
      }
    }
  }

  @Context
  public static class Student {
    @Id final String id;

    Student(String id) {
      this.id = id;
    }
  }

  @Test
  void hundredOtherContextsAddNoScan(SimulatedCluster cluster) {
    assertNoAddedScan(cluster, 100);
  }

  @Test
  @ExpectedFailure(message = "client packets of the listing")
  void tenThousandOtherContextsAddNoScan(SimulatedCluster cluster) {
    assertNoAddedScan(cluster, 10_000);
  }

  private static void assertNoAddedScan(SimulatedCluster cluster, int studentCount) {
    Ref<School> school = cluster.getClient().create(School::new, "school");
    int initialCount = countListingPackets(cluster, school);

    cluster.getClient().call(school, School::addStudents, studentCount);

    assertThat(countListingPackets(cluster, school))
        .as("client packets of the listing")
        .isEqualTo(initialCount);
  }

  private static int countListingPackets(SimulatedCluster cluster, Ref<School> school) {
    cluster.runUntilSettled();
    PacketFilter packets =
        cluster.getNetwork().copyPackets(packet -> packet.channel() == Channel.CLIENT);
    assertThat(cluster.getClient().listContexts(School.class)).containsExactly(school);
    packets.stopCapture();
    return packets.getPackets().size();
  }
}
