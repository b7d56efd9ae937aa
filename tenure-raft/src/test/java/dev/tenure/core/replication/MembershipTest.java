package dev.tenure.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.environment.Address;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final Address OLD_LOOP = new Address("a", 1);
  private static final Address NEW_LOOP = OLD_LOOP.withLoop(1);
  private static final Address SECOND = new Address("b", 1);
  private static final Address THIRD = new Address("c", 1);

  @Test
  void majorityDuringAMoveWithinAProcessIsOneOfBothAdjacentMemberships() {
    for (List<Address> others :
        List.of(List.<Address>of(), List.of(SECOND), List.of(SECOND, THIRD))) {
      Membership before = new Membership(others, List.of(), 0).promoteLearner(OLD_LOOP);
      Membership during = before.promoteLearner(NEW_LOOP);
      Membership after = during.removeMember(OLD_LOOP);
      for (int mask = 0; mask < 1 << during.voters().size(); mask++) {
        int subset = mask;
        Predicate<Address> isInSubset =
            voter -> (subset >> during.voters().indexOf(voter) & 1) == 1;

        assertThat(during.hasMajority(isInSubset))
            .as("subset %d of %s", mask, during.voters())
            .isEqualTo(before.hasMajority(isInSubset) && after.hasMajority(isInSubset));
      }
    }
  }
}
