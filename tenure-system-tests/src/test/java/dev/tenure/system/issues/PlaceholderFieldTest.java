package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.TenureTest;
import org.junit.jupiter.api.Test;

/** Client code reads a field of the placeholder that {@code asContext} has returned. */
@TenureTest(PlaceholderFieldTest.Account.class)
class PlaceholderFieldTest {
  @Context
  public static class Account {
    @Id final String id;
    long balance = 100;

    public Account(String id) {
      this.id = id;
    }
  }

  @Test
  @ExpectedFailure(message = "the field of a placeholder")
  void fieldHasItsValueOrThrows(TenureClient client) {
    Ref<Account> account = client.create(Account::new, "a");
    long balance;
    try {
      balance = TenureClient.asContext(account).balance;
    } catch (IllegalArgumentException | IllegalStateException _) {
      return;
    }
    assertThat(balance).as("the field of a placeholder").isEqualTo(100);
  }
}
