package dev.tenure.core.run;

/** A {@link StateView} lacks remote state. It has noted what to fetch before the next run. */
public final class CacheMissException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CacheMissException() {
    super("remote state is not cached", null, false, false);
  }
}
