package dev.tenure.instrument;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.run.RunResult;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Measures the share of a library's public methods that a context can call. Each method of a random
 * sample gets an application of its own, and its result is compared with that of plain Java. Only
 * methods for whose operands {@link LibrarySamples} has values are drawn.
 *
 * <p>Run it on the test class path and the library's, with a library's jar, a regular expression
 * for class names, a seed and a count. It prints a line for each method, and the totals. Then it
 * loads all accepted methods in one application.
 */
final class LibrarySurvey {
  enum Outcome {
    SAME,
    DIFFERENT,
    REJECTED,
    REFUSED
  }

  private static final Map<String, byte[]> TEMPLATE =
      SourceCompiler.compileSource(
          SourceCompiler.wrapMembers("public String run() { return null; }"));
  private static final List<Method> FACTORIES =
      Arrays.stream(LibrarySamples.class.getDeclaredMethods())
          .filter(method -> method.getName().startsWith("create"))
          .sorted(Comparator.comparing(Method::getName))
          .toList();

  private final Map<String, byte[]> classFiles = new HashMap<>(TestLibraries.readClassFiles());

  private LibrarySurvey(Path jarFile) {
    classFiles.putAll(JarReader.readClassFiles(jarFile));
    classFiles.put(
        LibrarySamples.class.getName(),
        new ClassPath(List.of(LibrarySamples.class))
            .findClassFile(Type.getInternalName(LibrarySamples.class)));
  }

  public static void main(String[] arguments) {
    List<Method> methods = listMethods(Path.of(arguments[0]), arguments[1]);
    Collections.shuffle(methods, new Random(Long.parseLong(arguments[2])));
    LibrarySurvey survey = new LibrarySurvey(Path.of(arguments[0]));
    Map<Outcome, Integer> counts = new TreeMap<>();
    List<Method> acceptedMethods = new ArrayList<>();
    for (Method method : methods.stream().limit(Long.parseLong(arguments[3])).toList()) {
      Map.Entry<Outcome, String> result = survey.callMethod(method);
      if (result.getKey() != Outcome.REFUSED) {
        acceptedMethods.add(method);
      }
      counts.merge(result.getKey(), 1, Integer::sum);
      System.out.printf(
          "%s\t%s\t%s%n", result.getKey(), method, result.getValue().replace('\n', '\t'));
    }
    System.out.printf("TOTAL %s of %d methods%n", counts, methods.size());
    survey.classFiles.put("app.Subject", createSubject(acceptedMethods));
    System.out.printf(
        "TOGETHER the accepted methods load %d classes%n",
        ApplicationLoader.loadClassFiles(survey.classFiles).getClasses().size());
  }

  private static List<Method> listMethods(Path jarFile, String classPattern) {
    return new ArrayList<>(
        JarReader.readClassFiles(jarFile).keySet().stream()
            .filter(name -> name.matches(classPattern))
            .flatMap(name -> ClassHierarchy.findLibraryClass(name).stream())
            .filter(type -> Modifier.isPublic(type.getModifiers()))
            .flatMap(type ->
                Arrays.stream(type.getMethods()).filter(method -> isCalledThrough(method, type)))
            .filter(method ->
                listOperandTypes(method).stream().allMatch(type -> findFactory(type).isPresent()))
            .sorted(Comparator.comparing(Method::toString))
            .toList());
  }

  /** A Kotlin facade such as {@code StringsKt} inherits its methods from hidden classes. */
  private static boolean isCalledThrough(Method method, Class<?> type) {
    return !method.isSynthetic()
        && (method.getDeclaringClass() == type
            || method.getDeclaringClass().getName().startsWith(type.getName() + "__"));
  }

  private static List<Class<?>> listOperandTypes(Method method) {
    List<Class<?>> types = new ArrayList<>(List.of(method.getParameterTypes()));
    if (!Modifier.isStatic(method.getModifiers())) {
      types.addFirst(method.getDeclaringClass());
    }
    return types;
  }

  private static Optional<Method> findFactory(Class<?> type) {
    return FACTORIES.stream()
        .filter(each -> type.isAssignableFrom(each.getReturnType()))
        .findFirst();
  }

  private Map.Entry<Outcome, String> callMethod(Method method) {
    classFiles.put("app.Subject", createSubject(List.of(method)));
    SubjectDriver driver;
    try {
      driver = new SubjectDriver(classFiles, ApplicationRunner::new);
    } catch (InvalidApplicationException e) {
      return Map.entry(Outcome.REFUSED, e.getMessage());
    }
    RunResult result = driver.runMethod(false, "run");
    if (!(result instanceof RunResult.Planned planned)) {
      return Map.entry(Outcome.REJECTED, result.toString());
    }
    String actual = removeIdentities(driver.toPlan("run", planned).outcome());
    String expected = removeIdentities(driver.callOriginal(driver.createOriginal(), "run"));
    if (actual.equals(expected)) {
      return Map.entry(Outcome.SAME, actual);
    }
    return planned.isRejected()
        ? Map.entry(Outcome.REJECTED, driver.describeRejection("run"))
        : Map.entry(Outcome.DIFFERENT, actual + " instead of " + expected);
  }

  private static String removeIdentities(String text) {
    return text.replaceAll("(/0x|@)\\p{XDigit}+", "");
  }

  private static CodeBuilder appendCall(CodeBuilder code, Method method) {
    listOperandTypes(method)
        .forEach(
            type -> code.call(LibrarySamples.class, findFactory(type).orElseThrow().getName()));
    Class<?> owner = method.getDeclaringClass();
    int instanceOpcode = owner.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
    code.add(
        new MethodInsnNode(
            Modifier.isStatic(method.getModifiers()) ? Opcodes.INVOKESTATIC : instanceOpcode,
            Type.getInternalName(owner).replaceFirst("__.*", ""),
            method.getName(),
            Type.getMethodDescriptor(method),
            owner.isInterface()));
    if (method.getReturnType() == void.class) {
      code.add(Opcodes.ACONST_NULL);
    } else {
      code.box(Type.getReturnType(method));
    }
    return code.call(LibrarySamples.class, "describeResult");
  }

  /** Returns a context whose method {@code run} has the result of the last of {@code methods}. */
  private static byte[] createSubject(List<Method> methods) {
    CodeBuilder code = new CodeBuilder();
    methods.forEach(method -> appendCall(code, method).storeReference(1));
    ClassNode subject = new ClassNode();
    new ClassReader(TEMPLATE.get("app.Subject")).accept(subject, 0);
    MethodNode run = subject.methods.getLast();
    run.instructions = code.loadReference(1).add(Opcodes.ARETURN).build();
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    subject.accept(writer);
    return writer.toByteArray();
  }
}
