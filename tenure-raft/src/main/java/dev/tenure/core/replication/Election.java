package dev.tenure.core.replication;

import dev.tenure.core.environment.Address;
import dev.tenure.core.log.DiskHealth;
import dev.tenure.core.map.Generations;
import dev.tenure.core.replication.RaftMessage.VotePending;
import dev.tenure.core.replication.RaftMessage.VoteReply;
import dev.tenure.core.replication.RaftMessage.VoteRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A replica's campaigns and votes.
 *
 * <p>A campaign starts with a pre-vote, which starts no new term and which a replica with a live
 * leader refuses. So a term is spent only when a majority has lost its leader.
 *
 * <p>A campaign's timeout does not run while the candidate or a voter waits for its sync, so an
 * election outlasts a slow disk.
 */
final class Election {
  private static final int MIN_CAMPAIGN_TIMEOUT_TICKS = 2;

  /** One pre-vote or election. Replies echo the request's random id, so stale ones never count. */
  private static final class Campaign {
    final VoteRequest request;
    final Set<Address> supporters = new HashSet<>();

    Campaign(VoteRequest request) {
      this.request = request;
    }
  }

  private final RaftGroup group;
  private @Nullable Campaign campaign;
  private int ticksUntilPreVote = Ticks.SILENCE_TIMEOUT;
  private int backoffTicks = MIN_CAMPAIGN_TIMEOUT_TICKS;
  private int bootstrapTicks;

  /** The terms and votes of this replica that are not durable yet. */
  private int pendingSyncCount;

  Election(RaftGroup group) {
    this.group = group;
  }

  /** Called only while the replica is leaderless. */
  void onTick() {
    if (pendingSyncCount > 0 || !canCampaign()) {
      // The voters keep waiting for a candidate that they hear from.
      if (campaign != null
          && !campaign.request.isPreVote()
          && campaign.supporters.contains(getLocalAddress())
          && group.host.sharedLog().getHealth() == DiskHealth.STALLED) {
        sendRequests(campaign);
      }
      return;
    }
    if (isBeforeFirstElection() && campaign == null) {
      boolean isPreferred = group.log.getMembership().voters().getFirst().equals(getLocalAddress());
      if (isPreferred || ++bootstrapTicks >= Ticks.PREFERRED_LEADER_TIMEOUT) {
        startPreVote();
      }
    } else if (--ticksUntilPreVote <= 0) {
      startPreVote();
    } else if (campaign != null && campaign.supporters.contains(getLocalAddress())) {
      sendRequests(campaign);
    }
  }

  /**
   * Returns whether this leaderless replica is waiting for other members, and not for its own disk
   * or for the votes that follow a successful pre-vote.
   */
  boolean isWaitingForMajority() {
    return (campaign == null || campaign.request.isPreVote())
        && !group.applier.isRestoring()
        && group.host.sharedLog().getHealth() != DiskHealth.STALLED;
  }

  void onLeaderKnown() {
    campaign = null;
    backoffTicks = MIN_CAMPAIGN_TIMEOUT_TICKS;
  }

  /** Ends any campaign, and leaves time for one election to finish before the next. */
  void postponeCampaign() {
    campaign = null;
    ticksUntilPreVote = backoffTicks + group.host.environment().random().nextInt(backoffTicks + 1);
  }

  void startPreVote() {
    if (canCampaign()) {
      group.host.incrementCounter("replication.pre_votes_started");
      ticksUntilPreVote = Ticks.MAX_CAMPAIGN_TIMEOUT;
      solicitVotes(createCampaign(/* isPreVote= */ true));
    }
  }

  void startElection() {
    if (!canCampaign()) {
      return;
    }
    group.host.incrementCounter("replication.elections_started");
    group.enterTerm(group.store.getTerm() + 1, getLocalAddress());
    backoffTicks = Math.min(2 * backoffTicks, Ticks.MAX_CAMPAIGN_TIMEOUT / 2);
    Campaign started = createCampaign(/* isPreVote= */ false);
    // Recovery relies on a candidate's term being durable before anyone votes in it.
    runWhenDurable(() -> {
      if (started.equals(campaign)) {
        solicitVotes(started);
      }
    });
  }

  void handlePreVoteRequest(Address sender, long senderTerm, VoteRequest request) {
    group.getRecovery().addContacts(List.of(sender));
    if (sender.equals(group.getLeaderAddress()) && senderTerm >= group.store.getTerm()) {
      group.becomeLeaderless(); // It has stepped down, and its other data may hide its silence.
    }
    if (group.getLeaderAddress() != null) {
      group.host.incrementCounter("replication.pre_votes_refused_for_leader");
      return;
    }
    if (senderTerm > group.store.getDurableTerm()) {
      deferPreVoteRequest(sender, senderTerm, request);
      return;
    }
    boolean isGranted = senderTerm >= group.store.getTerm() && canSupport(request.lastPosition());
    sendReply(sender, request, isGranted);
    if (campaign == null || !campaign.request.isPreVote()) {
      return;
    }
    int logOrder = request.lastPosition().compareTo(campaign.request.lastPosition());
    if (isGranted && (logOrder > 0 || sender.compareTo(getLocalAddress()) < 0)) {
      // Of two simultaneous pre-votes only one continues, which avoids a split vote.
      postponeCampaign();
    } else if (logOrder < 0) {
      // The sender ignored this replica's request while it still had a leader.
      group.sendMessage(sender, campaign.request);
    }
  }

  /** Handles a request for a vote in the current term. */
  void handleVoteRequest(Address sender, VoteRequest request) {
    Address vote = group.store.getVote();
    if ((vote == null || vote.equals(sender)) && canSupport(request.lastPosition())) {
      group.store.saveTermAndVote(group.store.getTerm(), sender);
      postponeCampaign();
      if (pendingSyncCount > 0) {
        group.sendMessage(sender, new VotePending(request.campaignId()));
      }
      Recovery recovery = group.getRecovery();
      runWhenDurable(() -> {
        // Another recovery has begun if the replica has learned meanwhile that its disk is old.
        if (recovery.equals(group.getRecovery())) {
          sendReply(sender, request, true);
        }
      });
    }
  }

  void handleVotePending(VotePending pending) {
    if (campaign != null && campaign.request.campaignId() == pending.campaignId()) {
      ticksUntilPreVote = Math.max(ticksUntilPreVote, Ticks.SILENCE_TIMEOUT);
    }
  }

  void handleReply(Address sender, VoteReply reply) {
    if (campaign != null
        && campaign.request.campaignId() == reply.campaignId()
        && reply.isGranted()) {
      countVote(campaign, sender);
    }
  }

  /** Stops counting the vote of {@code member}, which may have come from a replaced disk. */
  void discardVote(Address member) {
    if (campaign != null) {
      campaign.supporters.remove(member);
    }
  }

  private void sendReply(Address candidate, VoteRequest request, boolean isGranted) {
    group.sendMessage(
        candidate,
        new VoteReply(request.campaignId(), isGranted, group.store.epochs.getStoredEpochs()));
  }

  /** {@link Recovery} relies on a supporter having durably reached the candidate's current term. */
  private void deferPreVoteRequest(Address sender, long senderTerm, VoteRequest request) {
    if (group.host.sharedLog().getHealth() != DiskHealth.FAILED) {
      if (senderTerm > group.store.getTerm()) {
        group.enterTerm(senderTerm, null);
      }
      group
          .host
          .sharedLog()
          .runWhenDurable(() -> handlePreVoteRequest(sender, senderTerm, request));
    }
  }

  private void runWhenDurable(Runnable callback) {
    pendingSyncCount++;
    group
        .host
        .sharedLog()
        .runWhenDurable(() -> {
          pendingSyncCount--;
          callback.run();
        });
  }

  private boolean isBeforeFirstElection() {
    long term = group.store.getTerm();
    return term == Generations.getFirstTerm(Generations.getGeneration(term))
        && group.log.getLastIndex() == 0;
  }

  private boolean canCampaign() {
    return group.store.isVerified()
        && !group.isAwaitingConfirmation()
        && !group.applier.isRestoring()
        && group.host.sharedLog().getHealth() == DiskHealth.HEALTHY
        && group.log.getMembership().voters().contains(getLocalAddress());
  }

  private boolean canSupport(LogPosition candidatePosition) {
    return candidatePosition.isAtLeast(group.log.getEntries().getLastPosition())
        && group.getRecovery().permitsVoteFor(candidatePosition)
        && group.host.sharedLog().getHealth() != DiskHealth.FAILED;
  }

  private Campaign createCampaign(boolean isPreVote) {
    long campaignId = group.host.environment().random().nextLong();
    campaign =
        new Campaign(
            new VoteRequest(campaignId, isPreVote, group.log.getEntries().getLastPosition()));
    return campaign;
  }

  private void solicitVotes(Campaign current) {
    sendRequests(current);
    countVote(current, getLocalAddress());
  }

  private void sendRequests(Campaign current) {
    for (Address voter : group.log.getMembership().voters()) {
      if (!voter.equals(getLocalAddress()) && !current.supporters.contains(voter)) {
        group.sendMessage(voter, current.request);
      }
    }
  }

  private void countVote(Campaign current, Address voter) {
    current.supporters.add(voter);
    if (!group.log.getMembership().hasMajority(current.supporters::contains)) {
      return;
    }
    if (current.request.isPreVote()) {
      startElection();
    } else {
      group.becomeLeader();
    }
  }

  private Address getLocalAddress() {
    return group.host.getLocalAddress();
  }
}
