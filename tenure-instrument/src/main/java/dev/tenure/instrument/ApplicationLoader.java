package dev.tenure.instrument;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationRewriter.MethodName;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Type;

/**
 * Validates, rewrites and initializes the classes of an application.
 *
 * <p>An application consists of its context classes, the classes that they refer to, directly or
 * not, and the subtypes of those. Other classes, such as a client's main class in the same jar, are
 * ignored. If those classes break a rule, as most libraries do, the application is only the code
 * that its contexts can execute. The rewritten classes have their own class loader, so the
 * originals stay usable by clients in the same JVM. Every method throws {@link
 * InvalidApplicationException} if a class rule is broken.
 */
public final class ApplicationLoader {
  private ApplicationLoader() {}

  /**
   * Loads the application in a jar file.
   *
   * @throws UncheckedIOException if the file cannot be read
   */
  public static ApplicationCode loadJar(Path jarFile) {
    return loadClassFiles(JarReader.readClassFiles(jarFile));
  }

  /**
   * Returns the class files in {@code jarFile} that {@link #loadClassFiles} uses, by binary class
   * name.
   */
  public static Map<String, byte[]> selectClassFiles(Path jarFile) {
    Map<String, byte[]> classFiles = JarReader.readClassFiles(jarFile);
    Selection selection = selectClasses(classFiles);
    classFiles
        .keySet()
        .removeIf(name -> !selection.hierarchy().isApplicationClass(name.replace('.', '/')));
    return classFiles;
  }

  /** Loads the application from class files, keyed by binary class name. */
  public static ApplicationCode loadClassFiles(Map<String, byte[]> classFiles) {
    Supplier<ClassSelector> selectors = () -> createSelector(classFiles);
    return loadApplication(selectors, selectors);
  }

  private static Selection selectClasses(Map<String, byte[]> classFiles) {
    try {
      Selection whole = createSelector(classFiles).selectWholeClasses();
      InvalidApplicationException.throwIfAny(whole.findViolations());
      return whole;
    } catch (InvalidApplicationException _) {
      return createSelector(classFiles).selectReachableCode();
    }
  }

  private static ClassSelector createSelector(Map<String, byte[]> classFiles) {
    ClassSelector selector =
        new ClassSelector(
            new ClassRepository(name -> classFiles.get(name.replace('/', '.')), _ -> List.of()));
    classFiles.keySet().forEach(name -> selector.addCandidate(name.replace('.', '/')));
    return selector;
  }

  /** Loads the given classes, or the context classes nested in them, from the class path. */
  public static ApplicationCode loadClasses(Class<?>... classes) {
    return loadFromClassPath(
        List.of(classes),
        selector -> {
          for (Class<?> type : classes) {
            selector.addWithNestedClasses(Type.getInternalName(type));
          }
        });
  }

  /** Loads the context classes in the package of {@code member}, from its jar or directory. */
  public static ApplicationCode loadPackage(Class<?> member) {
    return loadFromClassPath(
        List.of(member), selector -> ClassPath.listPackage(member).forEach(selector::addCandidate));
  }

  private static ApplicationCode loadFromClassPath(
      List<Class<?>> classes, Consumer<ClassSelector> candidateAdder) {
    ClassPath classPath = new ClassPath(classes);
    Function<Function<String, byte @Nullable []>, ClassSelector> createSelector =
        finder -> {
          ClassSelector selector =
              new ClassSelector(new ClassRepository(finder, classPath::listLibraryClasses));
          candidateAdder.accept(selector);
          return selector;
        };
    ApplicationCode code =
        loadApplication(
            () -> createSelector.apply(classPath::findClassFile),
            () -> createSelector.apply(classPath::findClassFileOrLibrary).addReferencedContexts());
    // No cluster stores these classes yet, so a test refuses what a deployment would.
    InvalidApplicationException.throwIfAny(code.listDeploymentProblems());
    return code;
  }

  /**
   * Loads the whole classes if they follow the rules, and otherwise the reachable code. Every node
   * must make the same choice, since it decides the schema.
   */
  private static ApplicationCode loadApplication(
      Supplier<ClassSelector> wholeSelectors, Supplier<ClassSelector> reachableSelectors) {
    try {
      return loadSelection(() -> wholeSelectors.get().selectWholeClasses());
    } catch (InvalidApplicationException e) {
      if (e.dependsOnNode()) {
        throw e;
      }
      return loadSelection(() -> reachableSelectors.get().selectReachableCode());
    }
  }

  /** Rewriting changes the parsed classes, so each attempt needs a new selection. */
  private static ApplicationCode loadSelection(Supplier<Selection> selectionFactory) {
    Set<MethodName> oversizedMethods = new HashSet<>();
    while (true) {
      try {
        return loadSelection(selectionFactory.get(), oversizedMethods);
      } catch (MethodTooLargeException e) {
        if (!oversizedMethods.add(
            new MethodName(e.getClassName(), e.getMethodName(), e.getDescriptor()))) {
          throw new InvalidApplicationException(
              Bytecode.getClassName(e.getClassName())
                  + "."
                  + e.getMethodName()
                  + " exceeds 64 KiB of bytecode once rewritten; split it into smaller methods",
              e);
        }
      }
    }
  }

  private static ApplicationCode loadSelection(
      Selection selection, Set<MethodName> oversizedMethods) {
    InvalidApplicationException.throwIfAny(selection.findViolations());
    List<String> initializationOrder =
        InitializationOrder.sortClasses(selection.hierarchy(), selection.layout());
    AccessAnalysis access = new AccessAnalysis(selection.hierarchy(), selection.layout());
    return new LoadedApplication(
        new ApplicationRewriter(selection, oversizedMethods).rewriteClasses(),
        initializationOrder,
        selection.reachability(),
        access);
  }
}
