package dev.tenure.core.hook;

/** Implemented by every context class once it is rewritten. */
public interface ContextObject {
  /** Returns the state behind this object. The name cannot collide with an application's method. */
  ContextState tenure$getState();

  /** Gives an object that application code is constructing its {@code state}. */
  void tenure$setState(ContextState state);

  /** Returns a new object of this class for {@code state}, without running application code. */
  ContextObject tenure$createObject(ContextState state);
}
