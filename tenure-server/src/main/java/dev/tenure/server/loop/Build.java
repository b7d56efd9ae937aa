package dev.tenure.server.loop;

import java.util.Objects;

/** The build of Tenure that this process runs. */
public final class Build {
  /**
   * The Maven version and the time of the build, from the manifest of the server's jar. Maven
   * replaces that jar only if the server or a module beneath it has changed.
   */
  public static final String VERSION =
      Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unpackaged");

  private Build() {}
}
