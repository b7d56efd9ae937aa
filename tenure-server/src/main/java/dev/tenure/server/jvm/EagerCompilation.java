package dev.tenure.server.jvm;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.Objects;
import java.util.jar.JarEntry;
import java.util.jar.JarInputStream;

/**
 * Makes the JVM compile a leader's code before the node leads. With {@code -XX:+AOTCompileEagerly}
 * it compiles each method that the AOT cache has a profile of, but only once all classes that the
 * method uses are initialized, and a follower initializes few of them. See journal/jvm-options.md.
 */
public final class EagerCompilation {
  private static final String CLASS_SUFFIX = ".class";

  private EagerCompilation() {}

  /**
   * Initializes every class in the jars of {@code representatives}. Call it before other threads
   * use those classes, because concurrent initialization in another order can deadlock.
   */
  public static void initializeClasses(Class<?>... representatives) throws IOException {
    if (JvmFlags.isEnabled("AOTCompileEagerly")) {
      for (Class<?> representative : representatives) {
        initializeJar(representative);
      }
    }
  }

  private static void initializeJar(Class<?> representative) throws IOException {
    // The code source of a cached class has no location if the jars moved after the cache was
    // created.
    URL classFile =
        Objects.requireNonNull(
            representative.getResource(representative.getSimpleName() + CLASS_SUFFIX));
    if (!(classFile.openConnection() instanceof JarURLConnection connection)) {
      return; // An AOT cache contains only classes from jars.
    }
    try (JarInputStream jar = new JarInputStream(connection.getJarFileURL().openStream())) {
      for (JarEntry entry = jar.getNextJarEntry(); entry != null; entry = jar.getNextJarEntry()) {
        String path = entry.getName();
        if (path.endsWith(CLASS_SUFFIX) && !path.endsWith("-info" + CLASS_SUFFIX)) {
          String name = path.substring(0, path.length() - CLASS_SUFFIX.length()).replace('/', '.');
          Class.forName(name, true, representative.getClassLoader());
        }
      }
    } catch (ClassNotFoundException e) {
      throw new IOException("the jar of " + representative + " changed during the start", e);
    }
  }
}
