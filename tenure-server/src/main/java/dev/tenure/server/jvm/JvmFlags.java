package dev.tenure.server.jvm;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;

/** The {@code -XX} options of this JVM's command line. */
final class JvmFlags {
  private JvmFlags() {}

  static boolean isEnabled(String name) {
    List<String> arguments = ManagementFactory.getRuntimeMXBean().getInputArguments();
    return arguments.lastIndexOf("-XX:+" + name) > arguments.lastIndexOf("-XX:-" + name);
  }

  /** Returns the value of a size option in bytes, if the command line has it. */
  static Optional<Long> findSize(String name) {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(argument -> argument.startsWith("-XX:" + name + "="))
        .findAny()
        .map(_ -> ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class))
        .map(bean -> Long.valueOf(bean.getVMOption(name).getValue()));
  }
}
