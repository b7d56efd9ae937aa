package dev.tenure.server.jvm;

import java.lang.management.ManagementFactory;
import java.util.List;

/** The boolean {@code -XX} options of this JVM's command line. */
final class JvmFlags {
  private JvmFlags() {}

  static boolean isEnabled(String name) {
    List<String> arguments = ManagementFactory.getRuntimeMXBean().getInputArguments();
    return arguments.lastIndexOf("-XX:+" + name) > arguments.lastIndexOf("-XX:-" + name);
  }
}
