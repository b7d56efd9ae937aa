package dev.tenure.core.deployment;

/**
 * Whether the running version declares a class or member. Stored descriptors depend on the order.
 */
enum Status {
  CURRENT,
  /** It was removed. Its values may still be stored, and are read again if it is added again. */
  RETIRED,
  /**
   * It was removed with {@code --drop}. Its name is reserved for as long as values may be stored.
   */
  DROPPED
}
