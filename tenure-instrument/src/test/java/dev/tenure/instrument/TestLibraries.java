package dev.tenure.instrument;

import com.google.common.base.Preconditions;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kotlin.Unit;
import org.apache.commons.lang3.StringUtils;

/** The real jars of Guava, Commons Lang and Kotlin's standard library. */
final class TestLibraries {
  private TestLibraries() {}

  static Map<String, byte[]> readClassFiles() {
    Map<String, byte[]> classFiles = new HashMap<>();
    for (Class<?> member : List.of(Preconditions.class, StringUtils.class, Unit.class)) {
      String location = member.getProtectionDomain().getCodeSource().getLocation().toString();
      classFiles.putAll(JarReader.readClassFiles(Path.of(URI.create(location))));
    }
    return classFiles;
  }
}
