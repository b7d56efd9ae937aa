package dev.tenure.core.deployment;

import dev.tenure.core.unit.UnitKeys;
import java.util.HexFormat;

/** The unit keys of {@link SystemContexts#APPLICATION}. */
final class ApplicationKeys {
  /** The shard that stores the descriptor and coordinates the switch to a new version. */
  static final int PRIMARY_SHARD = 0;

  /** The {@link ApplicationVersion}. It is equal on all shards on which it is present. */
  static final byte[] VERSION = UnitKeys.createFieldKey(1);

  /** The digest of the bundle that was last uploaded to this shard. */
  static final byte[] STAGED_DIGEST = UnitKeys.createFieldKey(2);

  /** The {@link SchemaDescriptor}, on the primary shard. */
  static final byte[] DESCRIPTOR = UnitKeys.createFieldKey(3);

  private static final byte[] BUNDLES = UnitKeys.createEntryPrefix(4);

  private ApplicationKeys() {}

  /**
   * Returns the key of a {@link CodeBundle}. A shard stores the current and at most one staged
   * bundle.
   */
  static byte[] createBundleKey(String digest) {
    return UnitKeys.concatenate(BUNDLES, HexFormat.of().parseHex(digest));
  }
}
