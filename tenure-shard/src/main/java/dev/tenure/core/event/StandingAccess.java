package dev.tenure.core.event;

import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.commit.Coordinator;
import dev.tenure.core.commit.LeaderTerm;
import dev.tenure.core.commit.Plan;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.store.RowCursor;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's standing shared access to remote units that it keeps reading and nobody writes.
 *
 * <p>Standing access is two ordinary units, which one commit creates together: a holder unit beside
 * the original, and a copy of the value here. Readers validate the copy, and so leave the
 * original's shard off their path. A writer is turned back until its plan also deletes both ({@link
 * Recalls}).
 */
final class StandingAccess {
  private static final int MAX_CANDIDATES = 4096;
  private static final int MAX_VALUE_BYTES = 4096;
  private static final int MAX_COPY_BYTES = 4 << 20;

  /** A larger footprint gains too little from one shard fewer. */
  private static final int MAX_FOOTPRINT_CONTEXTS = 32;

  private static final int MAX_CONTEXT_CLAIMS = 32;

  /** A remote unit that was read with the same value {@code readCount} times in a row. */
  private record Candidate(byte[] value, int readCount) {}

  private final LeaderTerm leader;
  private final Coordinator coordinator;
  private final UnitCache cache;
  private final CopyExpiry expiry;
  private final Substitutions substitutions;
  private final Map<byte[], Candidate> candidates = new TreeMap<>(UnitKeys.ORDER);
  private final Counters.Counter readCounter;

  private final ClaimCursor cursor = new ClaimCursor();
  private final ByteWriter keyWriter = new ByteWriter();
  private final RowCursor copyRow;

  /** The claims in the copyable parts of the plan that is being built. */
  private final List<ContextClaims> originals = new ArrayList<>();

  StandingAccess(LeaderTerm leader, Coordinator coordinator, UnitCache cache) {
    this.leader = leader;
    this.coordinator = coordinator;
    this.cache = cache;
    this.expiry = new CopyExpiry(leader, coordinator);
    this.substitutions = new Substitutions(leader.getAccessTable().getValidator(), expiry);
    this.copyRow = leader.getStore().openCursor(SystemContexts.STANDING_COPIES);
    this.readCounter = leader.getEnvironment().counters().getCounter("standing.reads");
  }

  /**
   * Replaces each remote part of {@code contexts} that copies cover entirely by claims on the
   * copies. Returns whether a part remains that copies could cover.
   */
  boolean substituteCopies(List<ContextClaims> contexts) {
    originals.clear();
    for (int index = 0; index < contexts.size() && isEligible(contexts); index++) {
      if (isInCopyablePart(contexts, index)) {
        originals.add(contexts.get(index));
      }
    }
    if (originals.isEmpty()) {
      return false;
    }
    ContextClaims copies = substitutions.findCopies(originals);
    if (copies != null) {
      readCounter.increment();
      removeOriginals(contexts);
      contexts.add(copies);
      return false;
    } else if (substituteParts(contexts)) {
      return true;
    }
    substitutions.putCopies(originals, contexts.getLast());
    return false;
  }

  /** The {@link #originals} are in the order of {@code contexts}. */
  @SuppressWarnings("ReferenceEquality")
  private void removeOriginals(List<ContextClaims> contexts) {
    for (int index = contexts.size() - 1; !originals.isEmpty(); index--) {
      if (contexts.get(index) == originals.getLast()) {
        contexts.remove(index);
        originals.removeLast();
      }
    }
  }

  /**
   * Like {@link #substituteCopies}. The claims on the copies become the last of {@code contexts}.
   */
  private boolean substituteParts(List<ContextClaims> contexts) {
    boolean hasUncopiedPart = false;
    List<Claim> copyClaims = null;
    for (int index = 0; index < contexts.size(); index++) {
      if (!startsCopyablePart(contexts, index)) {
        continue;
      }
      int shard = contexts.get(index).shard();
      List<Claim> partClaims = findCopyClaims(contexts, shard);
      hasUncopiedPart |= partClaims == null;
      if (partClaims != null) {
        contexts.removeIf(claims -> claims.shard() == shard);
        index--;
        if (copyClaims != null) {
          partClaims.addAll(copyClaims);
        }
        copyClaims = partClaims;
      }
    }
    if (copyClaims != null) {
      readCounter.increment();
      copyClaims.forEach(claim -> expiry.recordUse(claim.key()));
      contexts.add(createCopyClaims(leader.getShard(), copyClaims));
    }
    return hasUncopiedPart;
  }

  /** Counts the remote reads of {@code plan}, and asks for standing access to the frequent ones. */
  void recordReads(Plan plan) {
    List<ContextClaims> contexts = plan.contexts();
    for (int index = 0; index < contexts.size() && isEligible(contexts); index++) {
      if (startsCopyablePart(contexts, index)) {
        for (int partIndex = index; partIndex < contexts.size(); partIndex++) {
          if (contexts.get(partIndex).shard() == contexts.get(index).shard()) {
            recordContextReads(contexts.get(partIndex));
          }
        }
      }
    }
  }

  static ContextClaims createCopyClaims(int shard, List<Claim> claims) {
    claims.sort(Claim.KEY_ORDER);
    return new ContextClaims(shard, SystemContexts.STANDING_COPIES, 0, claims);
  }

  private boolean isEligible(List<ContextClaims> contexts) {
    return leader.isEnabled(ProtocolOptions.Feature.STANDING_ACCESS)
        && contexts.size() <= MAX_FOOTPRINT_CONTEXTS;
  }

  /** Returns whether {@code index} is the first of a remote shard whose claims are all copyable. */
  private boolean startsCopyablePart(List<ContextClaims> contexts, int index) {
    for (int otherIndex = 0; otherIndex < index; otherIndex++) {
      if (contexts.get(otherIndex).shard() == contexts.get(index).shard()) {
        return false;
      }
    }
    return isInCopyablePart(contexts, index);
  }

  private boolean isInCopyablePart(List<ContextClaims> contexts, int index) {
    int shard = contexts.get(index).shard();
    if (shard == leader.getShard() || contexts.get(index).hasEffect()) {
      return false;
    }
    for (int otherIndex = 0; otherIndex < contexts.size(); otherIndex++) {
      ContextClaims other = contexts.get(otherIndex);
      if (other.shard() == shard && !isCopyable(other)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isCopyable(ContextClaims claims) {
    return !claims.hasEffect()
        && !claims.hasRange()
        && !claims.context().isSystem()
        && claims.level() > 0
        && claims.getClaimCount() <= MAX_CONTEXT_CLAIMS;
  }

  /** Returns the claims on the copies that cover the part of {@code shard}, or null if none do. */
  private @Nullable List<Claim> findCopyClaims(List<ContextClaims> contexts, int shard) {
    List<Claim> copyClaims = null;
    for (int index = 0; index < contexts.size(); index++) {
      ContextClaims claims = contexts.get(index);
      if (claims.shard() != shard) {
        continue;
      }
      for (cursor.moveTo(claims); cursor.advance(); ) {
        if (!findCopy(claims)) {
          return null;
        }
        int offset = copyRow.getValueOffset();
        byte[] copy =
            Arrays.copyOfRange(copyRow.getData(), offset, offset + copyRow.getValueLength());
        ByteReader reader = new ByteReader(copy);
        boolean isPresent = reader.readVarInt() != 0;
        if (!cursor.holdsFor(
            isPresent ? copy : null, reader.getPosition(), reader.getRemaining())) {
          return null;
        }
        copyClaims = copyClaims == null ? new ArrayList<>() : copyClaims;
        copyClaims.add(new Claim(keyWriter.toByteArray(), new Guard.Exact(copy), Effect.NONE));
      }
    }
    return copyClaims;
  }

  void releaseCursor() {
    cursor.releaseData();
  }

  /** Selects any copy of the unit at the {@link #cursor}. Its key is in {@link #keyWriter}. */
  private boolean findCopy(ContextClaims claims) {
    keyWriter.clear();
    StandingKeys.writeCopyPrefix(keyWriter, claims.shard(), claims.context())
        .writeRaw(cursor.getData(), cursor.getKeyOffset(), cursor.getKeyLength());
    return copyRow.findUnit(keyWriter.getBuffer(), 0, keyWriter.getSize());
  }

  private void recordContextReads(ContextClaims claims) {
    List<Claim> homeClaims = new ArrayList<>();
    List<Claim> copies = new ArrayList<>();
    for (Claim claim : claims.claims()) {
      byte[] copyKey = StandingKeys.createCopyKey(claims.shard(), claims.context(), claim.key());
      byte[] value =
          claim.guard() instanceof Guard.Exact exact
              ? exact.value()
              : cache.findValue(claims.shard(), claims.context(), claim.key());
      byte[] copy = new ByteWriter().writeNullableBytes(value).toByteArray();
      boolean isFrequent =
          leader.getStore().getValue(SystemContexts.STANDING_COPIES, copyKey) == null
              && copy.length <= MAX_VALUE_BYTES
              && countRead(copyKey, copy);
      if (isFrequent || homeClaims.isEmpty()) {
        homeClaims.add(new Claim(claim.key(), Guard.ofValue(value), Effect.NONE));
      }
      if (isFrequent) {
        homeClaims.add(
            new Claim(
                StandingKeys.createHolderKey(claim.key(), leader.getShard()),
                Guard.ANY,
                new Effect.Put(new byte[0])));
        copies.add(new Claim(copyKey, Guard.ANY, new Effect.Put(copy)));
      }
    }
    if (!copies.isEmpty()
        && leader.getStore().getByteCount(SystemContexts.STANDING_COPIES) < MAX_COPY_BYTES) {
      homeClaims.sort(Claim.KEY_ORDER);
      ContextClaims remote =
          new ContextClaims(claims.shard(), claims.context(), claims.level(), homeClaims);
      copies.forEach(claim -> expiry.recordUse(claim.key()));
      // The time has to follow the originals' write times, and becomes that of the copies.
      new OptionalCommit(leader, coordinator, "standing.grants", () -> {})
          .preparePlan(
              Plan.of(
                  new ArrayList<>(List.of(remote, createCopyClaims(leader.getShard(), copies))),
                  leader.getEnvironment().clock().takeEventTimeUs()));
    }
  }

  /** Counts one read, and returns whether it reaches the threshold. */
  private boolean countRead(byte[] copyKey, byte[] value) {
    if (candidates.size() >= MAX_CANDIDATES) {
      candidates.clear();
    }
    Candidate previous = candidates.remove(copyKey);
    int readCount =
        previous != null && Arrays.equals(previous.value(), value) ? previous.readCount() + 1 : 1;
    if (readCount >= leader.getOptions().standingReadThreshold()) {
      return true;
    }
    candidates.put(copyKey, new Candidate(value, readCount));
    return false;
  }
}
