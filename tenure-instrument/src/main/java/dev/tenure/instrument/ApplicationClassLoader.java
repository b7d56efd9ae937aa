package dev.tenure.instrument;

import dev.tenure.core.hook.FrozenObjects;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Defines an application's rewritten classes, in preference to any originals on the class path. */
final class ApplicationClassLoader extends ClassLoader implements FrozenObjects.Owner {
  private final Map<String, byte[]> classFiles;
  private volatile FrozenObjects frozenObjects = FrozenObjects.NONE;

  ApplicationClassLoader(Map<String, byte[]> classFiles) {
    super(ApplicationClassLoader.class.getClassLoader());
    this.classFiles = classFiles;
  }

  void setFrozenObjects(FrozenObjects frozenObjects) {
    this.frozenObjects = frozenObjects;
  }

  @Override
  public FrozenObjects getFrozenObjects() {
    return frozenObjects;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    byte[] classFile = classFiles.get(name);
    if (classFile == null) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loadedClass = findLoadedClass(name);
      return loadedClass != null ? loadedClass : defineClass(name, classFile, 0, classFile.length);
    }
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    byte[] classFile = classFiles.get(Bytecode.getClassName(name.replaceFirst("[.]class$", "")));
    return classFile == null
        ? super.getResourceAsStream(name)
        : new ByteArrayInputStream(classFile);
  }
}
