package dev.tenure.core.deployment;

import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.unit.Digests;
import dev.tenure.core.unit.UnitKeys;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unit keys of {@link SystemContexts#APPLICATION}. */
@SuppressWarnings("MutablePublicArray")
public final class ApplicationKeys {
  /** The shard that stores the descriptor and coordinates the switch to a new version. */
  static final int PRIMARY_SHARD = 0;

  /** The {@link ApplicationVersion}. It is equal on all shards on which it is present. */
  public static final byte[] VERSION = UnitKeys.createFieldKey(1);

  /** The digest of the bundle that was last uploaded to this shard. */
  static final byte[] STAGED_DIGEST = UnitKeys.createFieldKey(2);

  /**
   * The {@link SchemaDescriptor}. The primary shard uses it, and the shards after it keep copies
   * for its recovery. If it is absent, it is that of the current application alone.
   */
  public static final byte[] DESCRIPTOR = UnitKeys.createFieldKey(3);

  /**
   * How many of this hash shard's contexts the {@link EdgeOrderService} has left with a misordered
   * edge, as a counter. It is absent from data of formats 1 to 4 until that has visited them all.
   */
  public static final byte[] UNORDERED_MEMBERS = UnitKeys.createFieldKey(7);

  private static final byte[] BUNDLES = UnitKeys.createEntryPrefix(4);

  private static final byte[] HISTORIES = UnitKeys.createEntryPrefix(5);

  private ApplicationKeys() {}

  /** Returns the keys of the units that belong to {@code version}, a value of {@link #VERSION}. */
  public static List<byte[]> listVersionKeys(byte[] version) {
    byte[] bundleKey = createBundleKey(ApplicationVersion.decode(version).digest());
    byte[] historyKey = findHistoryKey(version);
    return historyKey == null
        ? List.of(VERSION, DESCRIPTOR, bundleKey)
        : List.of(VERSION, DESCRIPTOR, bundleKey, historyKey);
  }

  /**
   * Returns the value of {@link #VERSION}: the version, and then the digest of its {@link
   * VersionHistory}, or one byte if that is empty. Earlier releases omitted that byte.
   */
  static byte[] encodeVersion(ApplicationVersion version, VersionHistory history) {
    return UnitKeys.concatenate(
        version.encode(),
        history.equals(VersionHistory.EMPTY) ? new byte[1] : Digests.digestValue(history.encode()));
  }

  /**
   * Returns the key of the history that {@code version}, a value of {@link #VERSION}, names, if
   * any.
   */
  public static byte @Nullable [] findHistoryKey(byte[] version) {
    byte[] suffix = getHistorySuffix(version);
    return suffix.length <= 1 ? null : UnitKeys.concatenate(HISTORIES, suffix);
  }

  /** Returns the history of a {@code version} that has no {@linkplain #findHistoryKey key}. */
  static VersionHistory getImplicitHistory(byte[] version) {
    return getHistorySuffix(version).length == 0
        ? VersionHistory.EMPTY.withLostIdentity(null).withIndexBuilds(null)
        : VersionHistory.EMPTY;
  }

  private static byte[] getHistorySuffix(byte[] version) {
    return Arrays.copyOfRange(
        version, ApplicationVersion.decode(version).encode().length, version.length);
  }

  /**
   * Returns the key of a {@link CodeBundle}. A shard stores the current and at most one staged
   * bundle.
   */
  static byte[] createBundleKey(String digest) {
    return UnitKeys.concatenate(BUNDLES, HexFormat.of().parseHex(digest));
  }
}
