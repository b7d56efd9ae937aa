package dev.tenure.core.deployment;

import dev.tenure.core.execution.VersionHistory;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one shard stores of one version: the value of its version unit, and the units that it names.
 */
@SuppressWarnings("ArrayRecordComponent")
record VersionCode(byte[] version, byte[] bundle, VersionHistory history) {
  /**
   * Returns null if {@code readUnit} lacks a unit, as during a deployment or a snapshot transfer.
   */
  static @Nullable VersionCode read(byte[] version, Function<byte[], byte @Nullable []> readUnit) {
    byte[] bundle =
        readUnit.apply(
            ApplicationKeys.createBundleKey(ApplicationVersion.decode(version).digest()));
    byte[] historyKey = ApplicationKeys.findHistoryKey(version);
    byte[] history =
        historyKey == null
            ? ApplicationKeys.getImplicitHistory(version).encode()
            : readUnit.apply(historyKey);
    return bundle == null || history == null
        ? null
        : new VersionCode(version, bundle, VersionHistory.decode(history));
  }
}
