package dev.tenure.examples.registration;

import static dev.tenure.client.TenureClient.asContext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.value.StoredNames;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Measures students like those of the benchmark: in two to four departments, with short ids. */
@TenureTest(University.class)
class StudentSizeTest {
  private static final int STUDENT_COUNT = 100_000;

  @Test
  void aStudentWithoutEnrollmentsTakesAtMost270Bytes(
      TenureClient client, SimulatedCluster cluster) {
    Ref<University> university = client.create(University::new, "gullwing");
    List<Department> departments = new ArrayList<>();
    List<List<Unit>> templates = new ArrayList<>();
    int classId = 0;
    for (int index = 0; index < 4; index++) {
      departments.add(asContext(client.create(Department::new, "d1" + index, "Department", 10)));
      client.call(university, University::addDepartment, departments.getLast());
      Ref<Student> student = client.create(Student::new, "s10000" + index, 24);
      client.call(university, University::admitStudent, asContext(student), departments);
      templates.add(readUnits(cluster, StoredNames.getContextKey(student)));
      classId = StoredNames.getContextKey(student).getClassId();
    }

    UnitStore store = new UnitStore();
    for (int index = 0; index < STUDENT_COUNT; index++) {
      ContextKey student = new ContextKey(classId, "s" + (100_000 + index));
      templates
          .get(1 + index % 3)
          .forEach(unit -> store.putValue(student, unit.key(), unit.value()));
    }

    assertThat(store.getReservedBytes()).isBetween(store.getByteCount(), 270L * STUDENT_COUNT);
  }

  /** Returns the units at the home of {@code context}, which has more than its directory entry. */
  private static List<Unit> readUnits(SimulatedCluster cluster, ContextKey context) {
    cluster.runUntilSettled();
    return IntStream.range(0, cluster.getShardCount())
        .mapToObj(
            shard -> cluster.awaitLeader(shard).getShardHost().getStore(shard).getAllUnits(context))
        .max(Comparator.comparingInt(List::size))
        .orElseThrow();
  }
}
