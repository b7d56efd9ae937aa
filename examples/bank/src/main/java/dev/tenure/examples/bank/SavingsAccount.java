package dev.tenure.examples.bank;

import dev.tenure.Context;
import dev.tenure.Tenure;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;

/** An account without overdraft that earns interest every 30 days. */
@Context
public class SavingsAccount extends Account {
  private static final Duration INTEREST_PERIOD = Duration.ofDays(30);

  private final BigDecimal interestRate;
  private Instant interestDueTime = Tenure.getTime();

  SavingsAccount(String id, BigDecimal interestRate) {
    super(id);
    if (interestRate.signum() < 0) {
      throw new IllegalArgumentException("interestRate must not be negative, got " + interestRate);
    }
    this.interestRate = interestRate;
  }

  /** The timer's event. It takes effect exactly once per period, across failovers. */
  public void payInterest() {
    // Clients can call this method too.
    if (Tenure.getTime().isBefore(interestDueTime)) {
      throw new IllegalStateException("interest is not due until " + interestDueTime);
    }
    addToBalance(
        interestRate
            .multiply(BigDecimal.valueOf(getBalanceCents()))
            .toBigInteger()
            .longValueExact());
    scheduleInterest();
  }

  void scheduleInterest() {
    interestDueTime = Tenure.getTime().plus(INTEREST_PERIOD);
    Tenure.scheduleEvent(INTEREST_PERIOD, Tenure.getRef(this), SavingsAccount::payInterest);
  }

  @Override
  long getOverdraftCents() {
    return 0;
  }
}
