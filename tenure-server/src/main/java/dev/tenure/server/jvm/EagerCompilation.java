package dev.tenure.server.jvm;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Makes the JVM compile a leader's code before the node leads. With {@code -XX:+AOTCompileEagerly}
 * it compiles each method that the AOT cache has a profile of, but only once all classes that the
 * method uses are initialized, and a follower initializes few of them. See journal/jvm-options.md.
 */
public final class EagerCompilation {
  private static final String CLASS_SUFFIX = ".class";

  /** The packages of the API, the runtime and its transport, whichever jars have them. */
  private static final Pattern RUNTIME_ENTRY_PATTERN =
      Pattern.compile("dev/tenure/((core|transport)/.*|[^/]*)");

  private EagerCompilation() {}

  /**
   * Initializes every class of the runtime. Call it before other threads use those classes, because
   * concurrent initialization in another order can deadlock.
   *
   * @param isTraining whether this JVM records an AOT cache, from which the classes then load
   *     faster
   */
  public static void initializeClasses(boolean isTraining) throws IOException {
    if (isTraining || JvmFlags.isEnabled("AOTCompileEagerly")) {
      for (String name : listRuntimeClasses(System.getProperty("java.class.path"))) {
        try {
          Class.forName(name);
        } catch (ClassNotFoundException e) {
          throw new IOException("the jar of " + name + " changed during the start", e);
        }
      }
    }
  }

  /** Omits the directories of {@code classPath}, since an AOT cache has only classes from jars. */
  static List<String> listRuntimeClasses(String classPath) throws IOException {
    List<String> names = new ArrayList<>();
    for (String path : classPath.split(File.pathSeparator, -1)) {
      File file = new File(path);
      if (file.isFile() && file.getName().startsWith("tenure-")) {
        try (ZipFile jar = new ZipFile(file)) {
          jar.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.endsWith(CLASS_SUFFIX) && !name.endsWith("-info" + CLASS_SUFFIX))
              .filter(RUNTIME_ENTRY_PATTERN.asMatchPredicate())
              .map(name -> name.substring(0, name.lastIndexOf('.')).replace('/', '.'))
              .forEach(names::add);
        }
      }
    }
    return names;
  }
}
