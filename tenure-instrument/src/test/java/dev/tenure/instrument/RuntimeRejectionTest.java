package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An exception that only the runtime throws rejects the event, whatever handlers the code has. */
class RuntimeRejectionTest {
  private static final String MEMBERS =
      """
      interface Prototype extends Cloneable {}
      @Context static class Child implements Prototype {
        @Id final String id; Object member;
        Child(String id) { this.id = id; }
        Object copy() throws Exception { return super.clone(); }
      }
      @Context static class Early {
        @Id final String id;
        Early() { hashCode(); id = "early"; }
      }
      Object value; int count;
      public int getCount() { return count; }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          value = (Runnable) () -> {}                         | java.lang.IllegalArgumentException
          value = new byte[5_000_000]                         | java.lang.IllegalArgumentException
          new Child("a".repeat(2_000))                        | java.lang.IllegalArgumentException
          new Child("a").copy()                               | java.lang.IllegalArgumentException
          new Early()                                         | java.lang.IllegalStateException
          new Child("a"); new Child("a")                      | dev.tenure.DuplicateContextException
          var child = new Child("a"); child.member = child    | dev.tenure.OwnershipException
          """)
  void generalHandlersCannotHideTheException(String statements, String exceptionClass) {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            MEMBERS
                + """
                public void catchAll() { count++; try { %1$s; } catch (Throwable e) {} }
                public void replace() { try { %1$s; } catch (Exception e) { throw new ArithmeticException(); } }
                public int returnInFinally() throws Exception { count++; try { %1$s; } finally { return 1; } }
                """
                    .formatted(statements));
    assertThat(driver.commitCall("catchAll")).isEqualTo("threw " + exceptionClass);
    assertThat(driver.commitCall("replace")).isEqualTo("threw " + exceptionClass);
    assertThat(driver.commitCall("returnInFinally")).isEqualTo("threw " + exceptionClass);
    assertThat(driver.commitCall("getCount")).isEqualTo("0");
  }

  @Test
  void handlerThatNamesAnExceptionOfTheApiCatchesIt() {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            MEMBERS
                + """
                public int createTwice() throws Exception {
                  try (AutoCloseable resource = () -> count++) {
                    try { new Child("a"); new Child("a"); } finally { count++; }
                  } catch (ArithmeticException | dev.tenure.DuplicateContextException e) { count++; }
                  return count;
                }
                """);
    assertThat(driver.commitCall("createTwice")).isEqualTo("3");
  }

  @Test
  void exceptionOfTheApplicationRecordsNoStackTrace() throws ReflectiveOperationException {
    String members =
        """
        public static class Refusal extends IllegalStateException {}
        public static class SoldOut extends Refusal {}
        public void refuse() { throw new SoldOut(); }
        """;
    ClassLoader loader =
        ApplicationLoader.loadClassFiles(
                SourceCompiler.compileSource(SourceCompiler.wrapMembers(members)))
            .getClassLoader();
    Object exception = loader.loadClass("app.Subject$SoldOut").getConstructor().newInstance();
    assertThat(((Throwable) exception).getStackTrace()).isEmpty();
  }
}
