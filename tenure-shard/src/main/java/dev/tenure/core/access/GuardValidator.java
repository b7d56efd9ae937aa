package dev.tenure.core.access;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.store.RowCursor;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.AccessMode;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ClaimCodec.EffectTag;
import dev.tenure.core.unit.ClaimCodec.GuardTag;
import dev.tenure.core.unit.ClaimCursor;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SplitCounter;
import dev.tenure.core.unit.StandingKeys;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.UnitKeys;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks what a plan assumed against a shard's state, in place. Event loop only. */
public final class GuardValidator {
  /**
   * A shard with this many bytes of holder units grants no more standing access. An event may have
   * to delete them all, in the same log entry as its own writes.
   */
  static final int MAX_HOLDER_BYTES = 2 << 20;

  /** Correction number n has its value only if that is at most this size divided by n. */
  private static final int MAX_CORRECTED_VALUE_BYTES = 4 << 20;

  private static final int CURSOR_COUNT = 32;

  private final UnitStore store;

  /** By the hash of a context, so that locking and validating it search the index only once. */
  private final RowCursor[] cursors = new RowCursor[CURSOR_COUNT];

  private RowCursor row;
  private final ClaimCursor claim = new ClaimCursor();
  private final ByteWriter scratch = new ByteWriter();
  private final MessageDigest rangeDigest = Digests.createDigest();

  public GuardValidator(UnitStore store) {
    this.store = store;
    Arrays.setAll(cursors, _ -> store.openCursor(SystemContexts.OUTCOMES));
    this.row = cursors[0];
  }

  /** Adds to {@code corrections} whatever keeps {@code claims} from being valid. */
  public void validateClaims(ContextClaims claims, List<Correction> corrections) {
    validateClaims(
        claims, claims.getStart(), claims.getEnd(), /* isHeaderChecked= */ false, corrections);
  }

  /**
   * Validates the claims from the offset {@code start} up to {@code end}. The last ones check
   * recalls.
   *
   * @param isHeaderChecked whether the context is held, which proves its header's guard
   */
  public void validateClaims(
      ContextClaims claims,
      int start,
      int end,
      boolean isHeaderChecked,
      List<Correction> corrections) {
    if (claims.isValidAt(store.getWriteSequence())) {
      assert areGuardsValid(claims, start, end) : claims + " are marked valid, but are stale";
    } else if (!validateGuards(claims, start, end, isHeaderChecked, corrections)) {
      return;
    }
    if (end == claims.getEnd()) {
      findMissingRecalls(claims, corrections);
    }
  }

  /** Returns whether the guards of {@code claims} hold, and spares them a repeated validation. */
  public boolean tryMarkValid(ContextClaims claims) {
    if (!claims.isValidAt(store.getWriteSequence())) {
      if (!areGuardsValid(claims, claims.getStart(), claims.getEnd())) {
        return false;
      }
      claims.markValidAt(store.getWriteSequence());
    }
    return true;
  }

  private boolean areGuardsValid(ContextClaims claims, int start, int end) {
    List<Correction> corrections = new ArrayList<>();
    return validateGuards(claims, start, end, /* isHeaderChecked= */ false, corrections)
        && corrections.isEmpty();
  }

  /** Returns false if the header is stale, which makes it the only correction. */
  private boolean validateGuards(
      ContextClaims claims,
      int start,
      int end,
      boolean isHeaderChecked,
      List<Correction> corrections) {
    ContextKey context = claims.context();
    if (!isHeaderChecked && !isStoredHeaderValid(claims)) {
      corrections.add(
          new Correction(
              Correction.Kind.HEADER, context, UnitKeys.HEADER, row.getValue(UnitKeys.HEADER)));
      return false;
    }
    selectRow(context);
    claim.moveTo(claims.getData(), start, end);
    if (start == claims.getStart() && !context.isSystem()) {
      claim.advance();
    }

    while (claim.advance()) {
      if (claim.isRange()) {
        if (!isRangeValid()) {
          corrections.add(
              new Correction(
                  Correction.Kind.RANGE, context, claim.copyKey(), claim.copyRangeEnd()));
        }
      } else if (!isUnitValid(claims) || isExcessHolder(context)) {
        corrections.add(createCorrection(context, corrections.size() + 1));
      }
    }
    return true;
  }

  /**
   * Corrects the current claim. A plan has only digests, so its stale values can exceed the heap.
   */
  private Correction createCorrection(ContextKey context, int correctionNumber) {
    byte[] key = claim.copyKey();
    int maxValueBytes =
        Math.max(Guard.MAX_INLINE_BYTES, MAX_CORRECTED_VALUE_BYTES / correctionNumber);
    return findUnit(claim) && row.getValueLength() > maxValueBytes
        ? Correction.createInvalidation(context, key)
        : new Correction(Correction.Kind.VALUE, context, key, row.getValue(key));
  }

  /** Adds to {@code corrections} the standing access that {@code claims} fail to recall. */
  private void findMissingRecalls(ContextClaims claims, List<Correction> corrections) {
    if (!claims.hasEffect() || !store.hasStandingHolders(claims.context())) {
      return;
    }
    selectRow(claims.context());
    List<byte[]> holderKeys = null;
    if (removesContext(claim.moveToFirst(claims))) {
      // A deletion or a move writes no absent unit, whose holders would outlive the context.
      holderKeys = addHolderKeys(UnitKeys.HOLDERS, UnitKeys.HOLDERS.length, null);
    } else {
      for (claim.moveTo(claims); claim.advance(); ) {
        if (claim.hasEffect()) {
          scratch.clear();
          StandingKeys.writeHolderPrefix(
              scratch, claim.getData(), claim.getKeyOffset(), claim.getKeyLength());
          holderKeys = addHolderKeys(scratch.getBuffer(), scratch.getSize(), holderKeys);
        }
      }
    }
    if (holderKeys != null) {
      List<Claim> decodedClaims = claims.claims();
      for (byte[] key : holderKeys) {
        if (Claim.findClaim(decodedClaims, key) == null) {
          corrections.add(new Correction(Correction.Kind.RECALL, claims.context(), key, null));
        }
      }
    }
  }

  boolean isHeaderValid(ContextClaims claims) {
    return claims.isValidAt(store.getWriteSequence()) || isStoredHeaderValid(claims);
  }

  private boolean isStoredHeaderValid(ContextClaims claims) {
    if (claims.context().isSystem()) {
      return true;
    }
    selectRow(claims.context());
    claim.moveToFirst(claims);
    return isUnitValid(claims);
  }

  /**
   * Returns whether a counter of {@code claims} has been split or merged since they were planned.
   * Claims on a marker conflict with those on a counter, so such claims should neither wait nor
   * keep their access: the two kinds would take turns for a round trip each.
   */
  public boolean isOutdatedBySplit(ContextClaims claims) {
    selectRow(claims.context());
    for (claim.moveTo(claims); !claims.context().isSystem() && claim.advance(); ) {
      if (!claim.isKeyOfKind(UnitKeys.FIELDS)) {
        continue;
      }
      if (claim.getGuardTag() == GuardTag.INTERVAL
          ? findUnit(claim) && !CounterCodec.isCounter(row.getData(), row.getValueOffset())
          : claim.getGuardTag() == GuardTag.EXACT
              && SplitCounter.isMarker(
                  claim.getData(), claim.getGuardOffset(), claim.getGuardLength())
              && !isUnitValid(claims)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code claims} take escrow, and a unit that they only read has changed. The
   * bounds of that escrow may then derive from an outdated limit.
   */
  public boolean hasOutdatedBounds(ContextClaims claims) {
    boolean hasBounds = false;
    boolean hasStaleRead = false;
    selectRow(claims.context());
    for (claim.moveTo(claims); claim.advance(); ) {
      hasBounds |= claim.getMode() == AccessMode.ESCROW;
      hasStaleRead |=
          claim.getMode() == AccessMode.SHARED && !claim.isRange() && !isUnitValid(claims);
    }
    return hasBounds && hasStaleRead;
  }

  /**
   * Returns the counter of {@code context} at the key of {@code counterClaim}, or 0 if it is split.
   * Every interval fails its validation then, whatever access it gets.
   */
  long readCounter(ContextKey context, ClaimCursor counterClaim) {
    selectRow(context);
    return findUnit(counterClaim) && CounterCodec.isCounter(row.getData(), row.getValueOffset())
        ? CounterCodec.decode(row.getData(), row.getValueOffset())
        : 0;
  }

  private void selectRow(ContextKey context) {
    row = cursors[context.hashCode() & (CURSOR_COUNT - 1)].moveTo(store, context);
  }

  private boolean findUnit(ClaimCursor cursor) {
    return (cursor.getKeyLength() == 1 && cursor.isKeyOfKind(UnitKeys.HEADER))
        ? row.findHeader()
        : row.findUnit(cursor.getData(), cursor.getKeyOffset(), cursor.getKeyLength());
  }

  private boolean isUnitValid(ContextClaims claims) {
    GuardTag tag = claim.getGuardTag();
    if (tag == GuardTag.ANY || !findUnit(claim)) {
      return claim.holdsFor(null, 0, 0);
    }
    int offset = row.getValueOffset();
    int length = row.getValueLength();
    byte[] source = tag == GuardTag.DIGEST ? claims.findDigestSource(claim.getGuardOffset()) : null;
    return source == null
        ? claim.holdsFor(row.getData(), offset, length)
        : Arrays.equals(source, 0, source.length, row.getData(), offset, offset + length);
  }

  /** Encodes the stored units of the range as the run did, and compares them or their digest. */
  private boolean isRangeValid() {
    boolean isDigested = claim.getGuardTag() == GuardTag.RANGE;
    byte[] data = claim.getData();
    int unitCount = 0;
    scratch.clear();
    for (boolean hasUnit = row.seekUnit(data, claim.getKeyOffset(), claim.getKeyLength());
        hasUnit && isBeforeRangeEnd();
        hasUnit = row.advance()) {
      // Growth beyond what the run saw is proved without reading all of it.
      if (isDigested
          ? ++unitCount > claim.getRangeCost()
          : scratch.getSize() + row.getValueLength() >= claim.getGuardLength()) {
        rangeDigest.reset();
        return false;
      }
      scratch
          .writeVarInt(row.getKeyLength())
          .writeRaw(row.getData(), row.getKeyOffset(), row.getKeyLength());
      scratch.writeVarInt(row.getValueLength());
      if (isDigested) {
        rangeDigest.update(scratch.getBuffer(), 0, scratch.getSize());
        rangeDigest.update(row.getData(), row.getValueOffset(), row.getValueLength());
        scratch.clear();
      } else {
        scratch.writeRaw(row.getData(), row.getValueOffset(), row.getValueLength());
      }
    }
    if (isDigested) {
      scratch.writeRaw(rangeDigest.digest());
    }
    return claim.isGuardEqualTo(scratch.getBuffer(), 0, scratch.getSize());
  }

  private boolean isBeforeRangeEnd() {
    return UnitKeys.compare(
            row.getData(),
            row.getKeyOffset(),
            row.getKeyLength(),
            claim.getData(),
            claim.getRangeEndOffset(),
            claim.getRangeEndLength())
        < 0;
  }

  void releaseCursor() {
    claim.releaseData();
  }

  private boolean isExcessHolder(ContextKey context) {
    return store.getHolderBytes() >= MAX_HOLDER_BYTES
        && claim.getEffectTag() == EffectTag.PUT
        && StandingKeys.isHolderKey(context, claim.copyKey());
  }

  /** Adds the stored keys that start with a prefix to {@code keys}, which is null while empty. */
  private @Nullable List<byte[]> addHolderKeys(
      byte[] prefix, int prefixLength, @Nullable List<byte[]> keys) {
    List<byte[]> found = keys;
    for (boolean hasUnit = row.seekUnit(prefix, 0, prefixLength);
        hasUnit;
        hasUnit = row.advance()) {
      int offset = row.getKeyOffset();
      int comparedLength = Math.min(row.getKeyLength(), prefixLength);
      if (UnitKeys.compare(row.getData(), offset, comparedLength, prefix, 0, prefixLength) != 0) {
        break;
      }
      found = found == null ? new ArrayList<>() : found;
      found.add(Arrays.copyOfRange(row.getData(), offset, offset + row.getKeyLength()));
    }
    return found;
  }

  private static boolean removesContext(ClaimCursor headerClaim) {
    return headerClaim.hasEffect()
        && !Header.isResident(Effect.applyTo(headerClaim.decodeClaim().effect(), null));
  }
}
