package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Ref;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueCodecs;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Runs the methods of one {@code app.Subject}, as events on the rewritten class or as plain calls
 * on the original. An <em>outcome</em> is the result as text, or {@code "threw "} and an exception
 * class.
 */
final class SubjectDriver {
  private static final String CLASS_NAME = "app.Subject";
  private static final long STEP_BUDGET = 1_000_000;
  private static final long EVENT_LOOP_STEP_BUDGET = 2_000;

  /** A completed run. */
  record Plan(String outcome, Footprint footprint) {}

  private final ClassLoader originalLoader;
  private final ClassModel model;
  private ApplicationRunner runner;
  private final Ref<?> subject;
  private ShardSnapshot state = new ShardSnapshot();

  /** Serves as the random seed, which no two events may share. */
  private long commitCount;

  /** Loads {@code source} and creates the subject. */
  SubjectDriver(String source) {
    this(source, ApplicationRunner::new);
  }

  /** Runs the events after the subject's creation with a runner from {@code runnerFactory}. */
  SubjectDriver(String source, Function<ApplicationCode, ApplicationRunner> runnerFactory) {
    this(SourceCompiler.compileSource(source), runnerFactory);
  }

  SubjectDriver(
      Map<String, byte[]> classFiles, Function<ApplicationCode, ApplicationRunner> runnerFactory) {
    ApplicationCode code = ApplicationLoader.loadClassFiles(classFiles);
    originalLoader = new ApplicationClassLoader(classFiles);
    model =
        code.getSchema().getClasses().stream()
            .filter(each -> each.getType().getName().equals(CLASS_NAME))
            .findFirst()
            .orElseThrow();
    runner = new ApplicationRunner(code);
    subject = Ref.of(model.getType(), "subject");
    Invocation creation =
        Invocation.ofCreation(
            model.getConstructors().getFirst(), new Object[] {"subject"}, (ContextResolver) null);
    RunResult.Planned created = (RunResult.Planned) runInvocation(creation, false);
    assertThat(created.isRejected())
        .withFailMessage(() -> ExceptionCodec.readSummary(created.result()).toString())
        .isFalse();
    state = state.applyEffects(created.footprint());
    commitCount++;
    runner = runnerFactory.apply(code);
  }

  static SubjectDriver ofMembers(String members) {
    return new SubjectDriver(SourceCompiler.wrapMembers(members));
  }

  /** Replaces the state with that of {@code other}, as after a deployment. */
  void copyState(SubjectDriver other) {
    state = other.state;
    commitCount = other.commitCount;
  }

  /** Returns the exception with which a call is rejected, as a client decodes it. */
  Throwable decodeRejection(String methodName) {
    RunResult.Planned planned = (RunResult.Planned) runMethod(false, methodName);
    return new ExceptionCodec(new ValueCodecs(ClassCatalog.ofCodeSource(model.getType())))
        .decode(planned.result(), null);
  }

  RunResult runMethod(boolean isOnEventLoop, String methodName, Object... arguments) {
    return runInvocation(
        Invocation.ofCall(subject, findMethod(methodName), arguments, null), isOnEventLoop);
  }

  Plan planCall(String methodName, Object... arguments) {
    return toPlan(methodName, (RunResult.Planned) runMethod(false, methodName, arguments));
  }

  Plan toPlan(String methodName, RunResult.Planned planned) {
    String outcome =
        planned.isRejected()
            ? "threw " + ExceptionCodec.readSummary(planned.result()).classNames().getFirst()
            : String.valueOf(findMethod(methodName).decodeResult(planned.result(), null));
    return new Plan(outcome, planned.footprint());
  }

  /** Returns the exception with which a call would be rejected, as text, or "" if there is none. */
  String describeRejection(String methodName, Object... arguments) {
    RunResult.Planned planned = (RunResult.Planned) runMethod(false, methodName, arguments);
    return planned.isRejected() ? ExceptionCodec.readSummary(planned.result()).toString() : "";
  }

  /** Applies {@code footprint} and returns true if its guards hold on the current state. */
  boolean tryCommit(Footprint footprint) {
    boolean isValid = state.satisfiesGuards(footprint);
    if (isValid) {
      state = state.applyEffects(footprint);
      commitCount++;
    }
    return isValid;
  }

  /** Plans and commits an event, and returns its outcome. */
  String commitCall(String methodName, Object... arguments) {
    Plan plan = planCall(methodName, arguments);
    assertThat(tryCommit(plan.footprint()))
        .as("the guards of %s hold on the state that it was planned on", methodName)
        .isTrue();
    return plan.outcome();
  }

  /**
   * Returns the claim on a field of the subject, which for a collection is the claim on its size.
   */
  Optional<Claim> findClaim(Plan plan, String fieldName) {
    return plan.footprint().contexts().stream()
        .filter(part -> part.context().equals(StoredNames.getContextKey(subject)))
        .flatMap(part -> part.claims().stream())
        .filter(claim -> Arrays.equals(claim.key(), getUnitKey(fieldName)))
        .findFirst();
  }

  String findExactReadSite(String fieldName) {
    return runner.findExactReadSite(StoredNames.getContextKey(subject), getUnitKey(fieldName));
  }

  /** Returns a new subject of the class as it was compiled. */
  Object createOriginal() {
    try {
      return originalLoader
          .loadClass(CLASS_NAME)
          .getConstructor(String.class)
          .newInstance("subject");
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the outcome of a plain call on the result of {@link #createOriginal}. */
  String callOriginal(Object original, String methodName, Object... arguments) {
    try {
      Method method =
          original
              .getClass()
              .getMethod(methodName, findMethod(methodName).getExecutable().getParameterTypes());
      return String.valueOf(method.invoke(original, arguments));
    } catch (InvocationTargetException e) {
      return "threw " + e.getCause().getClass().getName();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private byte[] getUnitKey(String fieldName) {
    return model.findField(fieldName).getUnitKey();
  }

  private MethodModel findMethod(String name) {
    return model.getMethods().stream()
        .filter(method -> method.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private RunResult runInvocation(Invocation invocation, boolean isOnEventLoop) {
    return runner.runEvent(
        new EventInput(
            EventInput.Origin.CLIENT,
            invocation.encode(),
            0,
            commitCount,
            isOnEventLoop ? EVENT_LOOP_STEP_BUDGET : STEP_BUDGET,
            isOnEventLoop),
        state);
  }
}
