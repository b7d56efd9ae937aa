package dev.tenure.core.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.request.RequestId;
import dev.tenure.core.unit.ContextKey;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CallFingerprintTest {
  private static final long METHOD_FINGERPRINT = 0x1234_5678_9ABC_DEF0L;
  private static final long SOURCE_HASH = 0x1122_3344_5566_7788L;

  /** The linked set {@code [true, false]}. */
  private static final byte[] ARGUMENTS = {11, 2, 2, 1};

  /** The same set as an argument whose declared type has an order. */
  private static final byte[] ORDERED_ARGUMENTS = {28, 3, 11, 0, 4, 11, 2, 2, 1};

  /** What a build of format 4 made of a call of "a" with {@link #ARGUMENTS}, over HTTP. */
  private static final RequestId FORMAT_4_ID =
      RequestId.parse("010000000000000002000000000000000300052cd81e2233449abc");

  @Test
  void callsWithEqualShortHashesDiffer() {
    KeyFingerprints first = computeFingerprint("account-2248", new byte[0], 0, 1);
    KeyFingerprints second = computeFingerprint("account-4837", new byte[0], 0, 1);

    assertThat(first.shortHashes()).isEqualTo(second.shortHashes());
    assertThat(createId(first).matchesFingerprint(second)).isFalse();
    assertThat(createId(first).matchesFingerprint(first)).isTrue();
  }

  @Test
  void everyBitOfTheSourceAndResultTypeHashesIsCompared() {
    RequestId id = createId(computeFingerprint("a", ARGUMENTS, SOURCE_HASH, 3));
    KeyFingerprints sameSource = computeFingerprint("b", ARGUMENTS, SOURCE_HASH, 3);

    assertThat(id.matchesFingerprint(sameSource)).isTrue();
    assertThat(id.matchesResultType(sameSource)).isTrue();
    for (int bit = 0; bit < Long.SIZE; bit++) {
      KeyFingerprints other =
          computeFingerprint("b", ARGUMENTS, SOURCE_HASH ^ (1L << bit), 3 ^ (1L << bit));
      assertThat(id.matchesFingerprint(other)).as("bit %d", bit).isFalse();
      assertThat(id.matchesResultType(other)).as("bit %d", bit).isFalse();
    }
  }

  @Test
  void fingerprintOfFormat4MatchesTheSameCallOrSource() {
    KeyFingerprints sameCall = computeFingerprint("a", ORDERED_ARGUMENTS, 0, 1);
    KeyFingerprints sameSource = computeFingerprint("b", ARGUMENTS, SOURCE_HASH, 1);
    KeyFingerprints other = computeFingerprint("b", ARGUMENTS, 0, 1);

    assertThat(createId(sameCall).matchesFingerprint(FORMAT_4_ID.fingerprint())).isTrue();
    assertThat(createId(sameCall).matchesResultType(FORMAT_4_ID.fingerprint())).isTrue();
    assertThat(FORMAT_4_ID.matchesFingerprint(sameSource)).isTrue();
    assertThat(FORMAT_4_ID.matchesFingerprint(other)).isFalse();
    assertThat(RequestId.parse(FORMAT_4_ID.toString())).isEqualTo(FORMAT_4_ID);
  }

  @Test
  void idOfFormat1MatchesEveryCall() {
    RequestId id = RequestId.parse("01000000000000000200000000000000030005");

    assertThat(id.matchesFingerprint(computeFingerprint("a", ARGUMENTS, 0, 1))).isTrue();
  }

  private static KeyFingerprints computeFingerprint(
      String targetId, byte[] arguments, long sourceHash, long resultTypeHash) {
    Invocation call =
        new Invocation(
            Invocation.Kind.CALL,
            new ContextKey(1000, targetId),
            /* methodId= */ 7,
            METHOD_FINGERPRINT,
            arguments,
            /* typesHash= */ 0,
            resultTypeHash);
    return CallFingerprint.computeFingerprint(
        new VersionPin(1).pinPayload(call.encode(), sourceHash));
  }

  /** Returns an id that has been through its text form. */
  private static RequestId createId(KeyFingerprints fingerprint) {
    return RequestId.parse(new RequestId(1, new UUID(2, 3), 0, 5, fingerprint).toString());
  }
}
