package dev.tenure.examples.bank;

/** Rejects a withdrawal. The client receives this class, with its fields. */
public final class InsufficientFundsException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String accountId;

  InsufficientFundsException(String accountId, long cents) {
    super("account " + accountId + " has insufficient funds for " + cents + " cents");
    this.accountId = accountId;
  }

  public String getAccountId() {
    return accountId;
  }
}
