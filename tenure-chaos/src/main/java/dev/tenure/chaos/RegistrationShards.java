package dev.tenure.chaos;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Derives from a catalog which shards a registration request may need: those of its arguments, and
 * of their courses, departments and quotas. Locations and memberships are those after the import.
 */
final class RegistrationShards {
  private final Map<String, List<String>> dependenciesByContext = new HashMap<>();
  private final Map<String, Integer> shardsByContext;

  RegistrationShards(Path catalogDirectory, ContextLocator locator) throws IOException {
    readDependencies(catalogDirectory, "Student", "Department", "department_ids");
    readDependencies(catalogDirectory, "Section", "Course", "course_id");
    readDependencies(catalogDirectory, "Course", "Department", "department_id");
    readDependencies(catalogDirectory, "Department", "Quota", "department_id");
    Set<String> contexts = new HashSet<>(dependenciesByContext.keySet());
    dependenciesByContext.values().forEach(contexts::addAll);
    shardsByContext = locator.locateContexts(contexts);
  }

  List<Integer> findShards(String operation, List<String> arguments) {
    List<String> argumentClasses =
        switch (operation) {
          case "enroll", "drop" -> List.of("Student", "Section");
          case "swap" -> List.of("Student", "Section", "Section");
          case "join_department", "leave_department" -> List.of("Student", "Department");
          case "get_schedule" -> List.of("Student");
          case "set_capacity", "get_seats", "get_roster" -> List.of("Section");
          case "audit_department" -> List.of("Department");
          default -> throw new IllegalArgumentException("unknown operation '" + operation + "'");
        };
    List<Integer> shards = new ArrayList<>();
    for (int index = 0; index < argumentClasses.size(); index++) {
      collectShards(argumentClasses.get(index) + "/" + arguments.get(index), shards);
    }
    return shards;
  }

  private void collectShards(String context, List<Integer> shards) {
    Integer shard = shardsByContext.get(context);
    if (shard != null) {
      shards.add(shard);
    }
    dependenciesByContext
        .getOrDefault(context, List.of())
        .forEach(dependency -> collectShards(dependency, shards));
  }

  private void readDependencies(
      Path catalogDirectory, String className, String dependencyClassName, String dependencyColumn)
      throws IOException {
    String entity = className.toLowerCase(Locale.ROOT);
    CsvFiles.readRows(
        catalogDirectory.resolve(entity + "s.csv"),
        row ->
            dependenciesByContext.put(
                className + "/" + row.getField(entity + "_id"),
                Stream.of(row.getField(dependencyColumn).split(" ", -1))
                    .map(id -> dependencyClassName + "/" + id)
                    .toList()));
  }
}
