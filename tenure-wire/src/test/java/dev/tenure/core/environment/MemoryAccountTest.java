package dev.tenure.core.environment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.ProcessResources.MemoryUse;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private static final long MEBIBYTE = 1 << 20;

  private final ProcessResources process = new ProcessResources(1);
  private final ProcessTally usage = process.createTally(MemoryUse.LOOPS);
  private final MemoryAccount first = createAccount();
  private final MemoryAccount second = createAccount();

  @Test
  void accountsShareOneLimitUntilTheyAreClosed() {
    first.addBytes(15 * MEBIBYTE);
    assertThat(second.hasRoomFor(MEBIBYTE)).isTrue();
    assertThat(second.hasRoomFor(2 * MEBIBYTE)).isFalse();

    first.close();
    first.addBytes(-15 * MEBIBYTE);

    assertThat(usage.getTotalBytes()).isZero();
  }

  @Test
  void shareShrinksToAQuarterWhileOtherUsesExceedTheBudget() {
    process.setBudgetBytes(100 * MEBIBYTE);
    first.addBytes(3 * MEBIBYTE);
    ProcessTally replicas = process.createTally(MemoryUse.REPLICAS);
    replicas.addBytes(90 * MEBIBYTE);
    process.createTally(MemoryUse.OUTCOMES).addBytes(20 * MEBIBYTE);
    assertThat(second.hasRoomFor(2 * MEBIBYTE)).isTrue();

    replicas.addBytes(10 * MEBIBYTE);

    assertThat(second.hasRoomFor(MEBIBYTE)).isTrue();
    assertThat(second.hasRoomFor(2 * MEBIBYTE)).isFalse();
  }

  private MemoryAccount createAccount() {
    return new MemoryAccount(usage, 16 * MEBIBYTE, process::isOvercommitted);
  }
}
