package dev.tenure.core.admission;

import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.execution.FollowUp;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.unit.SystemContexts;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports one shard's refused follow-ups to the operator, since they have no client to tell. Each
 * refusal is counted, and the warnings are rate-limited.
 */
final class FollowUpRefusals {
  private static final Logger LOG = LoggerFactory.getLogger(FollowUpRefusals.class);
  private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final LeaderTerm leader;
  private long nextWarningNs;
  private int unreportedCount;

  FollowUpRefusals(LeaderTerm leader) {
    this.leader = leader;
    this.nextWarningNs = leader.getNowNs();
  }

  /** Reports the {@code refusal} of the follow-up whose outbox unit has {@code key}. */
  void reportRefusal(byte[] key, Refusal refusal) {
    byte[] followUp = leader.getStore().getValue(SystemContexts.OUTBOX, key);
    if (followUp == null) {
      return; // It was cancelled meanwhile.
    }
    leader.incrementCounter("outbox.refused_events");
    unreportedCount++;
    if (leader.getNowNs() - nextWarningNs >= 0) {
      LOG.warn(
          "Follow-up {}-{} for the context with id '{}' was refused and will be retried: {} (refusals on this shard since the last warning: {})",
          leader.getShard(),
          HexFormat.of().formatHex(key),
          removeControlCharacters(FollowUp.decode(followUp).invocation().target().getId()),
          removeControlCharacters(refusal.reason()),
          unreportedCount);
      nextWarningNs = leader.getNowNs() + WARNING_INTERVAL_NS;
      unreportedCount = 0;
    }
  }

  private static String removeControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", " ");
  }
}
