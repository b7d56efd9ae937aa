package dev.tenure.benchmarks.bank;

/** Rejects a transfer that exceeds the payer's balance. */
public final class InsufficientFundsException extends RuntimeException {
  private static final long serialVersionUID = 1L;
}
