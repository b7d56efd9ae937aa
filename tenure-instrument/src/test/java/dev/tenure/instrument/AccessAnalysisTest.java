package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.schema.AccessRule;
import dev.tenure.core.schema.ClassModel;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.ClassNode;

class AccessAnalysisTest {
  /** These get the names of other libraries' annotations, whose classes the jar then lacks. */
  private static final String ANNOTATIONS =
      """
      RUNTIME @interface Roles { String[] value(); }
      RUNTIME @interface DenyAll {}
      RUNTIME @interface PermitAll {}
      RUNTIME @interface Secured { String[] value(); }
      RUNTIME @interface PreAuthorize { String value(); }
      RUNTIME @interface Metadata {}
      RUNTIME @Roles("auditor") @interface ForAuditors {}
      """
          .replace(
              "RUNTIME",
              "@java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)");

  @Test
  void overrideByErasureRestrictsTheInterfaceMethod() {
    ApplicationCode code =
        loadApplication(
            "jakarta",
            """
            interface Ledger<T> { void credit(T amount); void debit(T amount); void note(T text); }
            abstract class NumberLedger<N extends Number> implements Ledger<N> {
              @RolesAllowed("treasurer") public void credit(Number amount) {}
              @Internal public void debit(Number amount) {}
              public void note(Number text) {}
            }
            @Context public class Subject extends NumberLedger<Long> {
              @Id final String id;
              public Subject(String id) { this.id = id; }
              public void credit(String text) {}
            }
            """);

    assertThat(describeRules(code))
        .containsAllEntriesOf(
            Map.of(
                "credit(java.lang.Object)", "[[treasurer]]",
                "credit(java.lang.Number)", "[[treasurer]]",
                "credit(java.lang.String)", "[]",
                "debit(java.lang.Object)", "internal",
                "note(java.lang.Object)", "[]"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"jakarta", "javax"})
  void annotationsOfJakartaRestrictMethodsAndClasses(String rootPackage) {
    ApplicationCode code =
        loadApplication(
            rootPackage,
            """
            interface Audited { @Roles("a") void audit(); void close(); }
            @Roles("staff") @Context public class Subject implements Audited {
              @Id final String id;
              public Subject(String id) { this.id = id; }
              @Roles("b") public void audit() {}
              @DenyAll public void close() {}
              @PermitAll public void ping() {}
              @Secured({"ROLE_A", "ROLE_B"}) public void pay() {}
              @ForAuditors public void inspect() {}
              public void read() {}
            }
            """);

    assertThat(describeRules(code))
        .containsAllEntriesOf(
            Map.of(
                "audit()", "[[b], [a]]",
                "close()", "[[]]",
                "ping()", "[]",
                "pay()", "[[ROLE_A, ROLE_B]]",
                "inspect()", "[[auditor]]",
                "read()", "[[staff]]"));
    assertThat(code.getSchema().getClassModel("Subject").getSearchRoles().roleLists())
        .containsExactly(List.of("staff"));
    assertThat(code.listDeploymentProblems()).isEmpty();
  }

  @Test
  void permitAllDoesNotLiftTheRolesOfTenure() {
    String source =
        "@RolesAllowed(\"staff\") "
            + SourceCompiler.wrapMembers("@PermitAll public void ping() {}");

    assertThat(describeRules(loadApplication("jakarta", source)))
        .containsEntry("ping()", "[[staff]]");
  }

  @Test
  void expressionLoadsAdmitsOnlyTheAdminAndIsAProblem() {
    ApplicationCode code =
        loadApplication(
            "jakarta",
            SourceCompiler.wrapMembers(
                "@PreAuthorize(\"hasRole('A')\") public void pay() {} public void read() {}"));

    assertThat(describeRules(code)).containsEntry("pay()", "[[]]").containsEntry("read()", "[]");
    assertThat(code.listDeploymentProblems())
        .singleElement()
        .asString()
        .contains("app.Subject.pay");
  }

  @Test
  void mangledNameIsInternalOnlyInAKotlinClass() {
    String source = SourceCompiler.wrapMembers("public void add$app() {} public void add() {}");

    assertThat(describeRules(loadApplication("jakarta", "@Metadata " + source)))
        .containsEntry("add$app()", "internal")
        .containsEntry("add()", "[]");
    assertThat(describeRules(loadApplication("jakarta", source))).containsEntry("add$app()", "[]");
  }

  @Test
  void metadataOfKotlinTellsInternalConstructorsFromPublicOnes() throws IOException {
    ClassNode regex = new ClassNode();
    new ClassReader("kotlin.text.Regex").accept(regex, 0);

    assertThat(regex.methods)
        .filteredOn(method -> method.name.equals("<init>"))
        .hasSizeGreaterThan(1)
        .filteredOn(method -> KotlinVisibility.isInternal(regex, method))
        .map(method -> method.desc)
        .containsExactly("(Ljava/util/regex/Pattern;)V");
  }

  @Test
  void metadataOfKotlinNamesInternalMethodsThatAreNotMangled() throws IOException {
    ClassNode continuation = new ClassNode();
    new ClassReader("kotlin.coroutines.SafeContinuation").accept(continuation, 0);

    assertThat(continuation.methods)
        .filteredOn(method -> KotlinVisibility.isInternal(continuation, method))
        .map(method -> method.name)
        .contains("getOrThrow")
        .doesNotContain("resumeWith", "getContext", "toString");
  }

  private static Map<String, String> describeRules(ApplicationCode code) {
    ClassModel model = code.getSchema().getClassModel("Subject");
    Map<String, String> rules = new TreeMap<>();
    for (var method : code.getSchema().listEntryPoints(model)) {
      AccessRule rule = model.getAccessRule(method);
      String text = rule.isInternal() ? "internal" : rule.roles().roleLists().toString();
      rules.merge(
          method.getStoredSignature(),
          text,
          (first, second) -> first.equals(second) ? first : first + " or " + second);
    }
    return rules;
  }

  private static ApplicationCode loadApplication(String rootPackage, String source) {
    Map<String, String> newNames =
        Map.of(
            "app/Roles",
            rootPackage + "/annotation/security/RolesAllowed",
            "app/DenyAll",
            rootPackage + "/annotation/security/DenyAll",
            "app/PermitAll",
            rootPackage + "/annotation/security/PermitAll",
            "app/Secured",
            "org/springframework/security/access/annotation/Secured",
            "app/PreAuthorize",
            "org/springframework/security/access/prepost/PreAuthorize",
            "app/Metadata",
            "kotlin/Metadata");
    Map<String, byte[]> classFiles = SourceCompiler.compileSource(ANNOTATIONS + source);
    classFiles.keySet().removeIf(name -> newNames.containsKey(name.replace('.', '/')));
    classFiles.replaceAll((_, classFile) -> {
      ClassWriter writer = new ClassWriter(0);
      new ClassReader(classFile)
          .accept(new ClassRemapper(writer, new SimpleRemapper(Opcodes.ASM9, newNames)), 0);
      return writer.toByteArray();
    });
    return ApplicationLoader.loadClassFiles(classFiles);
  }
}
