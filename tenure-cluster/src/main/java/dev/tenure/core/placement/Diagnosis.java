package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;

/**
 * Why {@code node} should not lead.
 *
 * @param cause a phrase for operators, such as "its link to db2:7400 is cut"
 * @param delayUs about how long the fault delays each message, which ranks the diagnoses
 */
record Diagnosis(Address node, String cause, int delayUs) {
  /** A lower delay costs some latency, and many virtual machines have it from time to time. */
  static final int MIN_URGENT_DELAY_US = 5_000;

  /** The retransmission timeout of TCP. */
  static final int PACKET_LOSS_DELAY_US = 200_000;

  /** The deadline of a request. */
  static final int UNREACHABLE_DELAY_US = 10_000_000;

  boolean isMild() {
    return delayUs < MIN_URGENT_DELAY_US;
  }
}
