package dev.tenure.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The core is layered, and reaches the outside world only through its {@code Environment}. */
class ArchitectureTest {
  private static final String ROOT_PACKAGE = "dev.tenure.core";

  /** A package may use only packages of earlier layers. */
  private static final List<Set<String>> LAYERS =
      List.of(
          Set.of("codec"),
          Set.of("environment", "refusal", "unit"),
          Set.of("escrow", "log", "map", "run", "topic", "value", "watch"),
          Set.of("replication", "schema"),
          Set.of("request"),
          Set.of("hook", "listing", "placement", "store"),
          Set.of("access", "cache", "partition", "routing", "transaction"),
          Set.of("flow"),
          Set.of("admin", "client", "collection", "commit", "ownership"),
          Set.of("backup", "execution", "read"),
          Set.of("share"),
          Set.of("relocation"),
          Set.of("event"),
          Set.of("admission"),
          Set.of("shard"),
          Set.of("node"),
          Set.of("deployment"),
          Set.of("recovery"));

  private static final String IO_AND_THREAD_CLASSES =
      """
      (?x) java.net..* | java.nio.(file|channels)..* | java.io.(File.*|RandomAccessFile|Console)
      | java.lang.(Thread|Process.*) | java.util.Timer | java.security.SecureRandom
      | java.util.concurrent.(.*Executor.*|ForkJoin.*|ThreadLocalRandom|locks.LockSupport)
      """;

  private static final Pattern NONDETERMINISTIC_MEMBERS =
      Pattern.compile(
          """
          (?x) java.lang.System[.](?!arraycopy).* | java.time..*[.](now|system).* | java.util.UUID.randomUUID.*
          | java.lang.Math.random.* | java.util.(Splittable)?Random.<init>[(][)] | java.util..*[.]parallel.*
          """);

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(ROOT_PACKAGE);

  @Test
  void packagesDependOnlyOnLowerLayers() {
    assertThat(
            CLASSES.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(ArchitectureTest::violatesLayers)
                .map(Dependency::getDescription))
        .isEmpty();
  }

  @Test
  void noClassPerformsIoOrStartsThreads() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(IO_AND_THREAD_CLASSES)
        .check(CLASSES);
  }

  @Test
  void noClassReadsTheSystemClockOrUnseededRandomness() {
    assertThat(
            CLASSES.stream()
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(access ->
                    NONDETERMINISTIC_MEMBERS.matcher(access.getTarget().getFullName()).matches())
                .map(JavaAccess::getDescription))
        .isEmpty();
  }

  private static boolean violatesLayers(Dependency dependency) {
    JavaClass origin = dependency.getOriginClass();
    JavaClass target = dependency.getTargetClass();
    return target.getPackageName().startsWith(ROOT_PACKAGE)
        && !target.getPackageName().equals(origin.getPackageName())
        && findLayerIndex(target) >= findLayerIndex(origin);
  }

  private static int findLayerIndex(JavaClass type) {
    String packageName = type.getPackageName().substring(ROOT_PACKAGE.length() + 1);
    return IntStream.range(0, LAYERS.size())
        .filter(index -> LAYERS.get(index).contains(packageName))
        .findFirst()
        .orElseThrow(() -> new AssertionError("add the package " + packageName + " to LAYERS"));
  }
}
