package dev.tenure.core.access;

/** Whether a request can be granted now. */
enum Verdict {
  GRANT,
  WAIT,
  /** It assumed a state that no pending event can bring about, so waiting would be pointless. */
  TURN_BACK
}
