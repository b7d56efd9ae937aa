package dev.tenure.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ResendBudgetTest {
  @Test
  void defaultBudgetStartsWithItsBurst() {
    ResendBudget budget = new ResendBudget();
    assertThat(countPermits(budget, 0)).isEqualTo(257);
    assertThat(countPermits(budget, 1_000_000_000)).isEqualTo(200);
  }

  @Test
  void budgetWithAStartTimeAccumulatesUpToItsBurst() {
    ResendBudget budget = new ResendBudget(20, 16, 1_000);
    assertThat(countPermits(budget, 1_000)).isEqualTo(1);
    assertThat(countPermits(budget, 1_100)).isEqualTo(5);
    assertThat(countPermits(budget, 100_000)).isEqualTo(17);
  }

  private static int countPermits(ResendBudget budget, long nowNs) {
    int permitCount = 0;
    while (budget.tryAcquirePermit(nowNs)) {
      permitCount++;
    }
    return permitCount;
  }
}
