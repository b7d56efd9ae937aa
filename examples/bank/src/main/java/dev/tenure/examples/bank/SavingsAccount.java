package dev.tenure.examples.bank;

import dev.tenure.Context;
import dev.tenure.Tenure;
import java.math.BigDecimal;
import java.time.Duration;

/** An account without overdraft that earns interest every 30 days. */
@Context
public class SavingsAccount extends Account {
  private static final Duration INTEREST_PERIOD = Duration.ofDays(30);

  private final BigDecimal interestRate;

  SavingsAccount(String id, BigDecimal interestRate) {
    super(id);
    this.interestRate = interestRate;
  }

  /** The timer's event. It takes effect exactly once per period, across failovers. */
  public void payInterest() {
    long cents = interestRate.multiply(BigDecimal.valueOf(getBalanceCents())).longValue();
    if (cents > 0) {
      depositFunds(cents);
    }
    scheduleInterest();
  }

  void scheduleInterest() {
    Tenure.scheduleEvent(INTEREST_PERIOD, Tenure.getRef(this), SavingsAccount::payInterest);
  }

  @Override
  long getOverdraftCents() {
    return 0;
  }
}
