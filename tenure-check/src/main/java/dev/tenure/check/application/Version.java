package dev.tenure.check.application;

/** The only class that differs between the jars that are deployed. */
public final class Version {
  private Version() {}

  static int getNumber() {
    return 1;
  }
}
