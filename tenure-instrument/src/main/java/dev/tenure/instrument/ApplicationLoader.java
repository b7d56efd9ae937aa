package dev.tenure.instrument;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationRewriter.MethodName;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Type;

/**
 * Validates, rewrites and initializes the classes of an application.
 *
 * <p>An application consists of its context classes, the classes that they refer to, directly or
 * not, and the subtypes of those. Other classes, such as a client's main class in the same jar, are
 * ignored. The rewritten classes have their own class loader, so the originals stay usable by
 * clients in the same JVM. Every method throws {@link InvalidApplicationException} if a class rule
 * is broken.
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
    Set<String> selectedNames = createSelector(classFiles).selectClasses().keySet();
    classFiles.keySet().removeIf(name -> !selectedNames.contains(name.replace('.', '/')));
    return classFiles;
  }

  /** Loads the application from class files, keyed by binary class name. */
  public static ApplicationCode loadClassFiles(Map<String, byte[]> classFiles) {
    return loadSelection(() -> createSelector(classFiles));
  }

  private static ClassSelector createSelector(Map<String, byte[]> classFiles) {
    ClassSelector selector = new ClassSelector(name -> classFiles.get(name.replace('/', '.')));
    classFiles.keySet().forEach(name -> selector.addCandidate(name.replace('.', '/')));
    return selector;
  }

  /** Loads the given classes, or the context classes nested in them, from the class path. */
  public static ApplicationCode loadClasses(Class<?>... classes) {
    return loadSelection(() -> {
      ClassSelector selector = new ClassSelector(new ClassPath(List.of(classes))::findClassFile);
      for (Class<?> type : classes) {
        selector.addWithNestedClasses(Type.getInternalName(type));
      }
      return selector;
    });
  }

  /** Loads the context classes in the package of {@code member}, from its jar or directory. */
  public static ApplicationCode loadPackage(Class<?> member) {
    return loadSelection(() -> {
      ClassSelector selector = new ClassSelector(new ClassPath(List.of(member))::findClassFile);
      ClassPath.listPackage(member).forEach(selector::addCandidate);
      return selector;
    });
  }

  /** Rewriting changes the parsed classes, so each attempt needs a new selector. */
  private static ApplicationCode loadSelection(Supplier<ClassSelector> selectorFactory) {
    Set<MethodName> oversizedMethods = new HashSet<>();
    while (true) {
      try {
        return loadSelection(selectorFactory.get(), oversizedMethods);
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
      ClassSelector selector, Set<MethodName> oversizedMethods) {
    ClassHierarchy hierarchy = new ClassHierarchy(selector.selectClasses());
    ContextLayout layout = new ContextLayout(hierarchy);
    InvalidApplicationException.throwIfAny(new CodeValidator(hierarchy, layout).findViolations());
    List<String> initializationOrder = InitializationOrder.sortClasses(hierarchy, layout);
    return new LoadedApplication(
        new ApplicationRewriter(hierarchy, layout, oversizedMethods).rewriteClasses(selector),
        initializationOrder);
  }
}
