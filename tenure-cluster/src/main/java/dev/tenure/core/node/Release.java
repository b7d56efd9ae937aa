package dev.tenure.core.node;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The release of Tenure that this process runs. */
public final class Release {
  /** The Maven version, which the build writes into a resource. */
  public static final String VERSION = readVersion();

  private Release() {}

  private static String readVersion() {
    try (InputStream input = Release.class.getResourceAsStream("version.txt")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8)
          .strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
