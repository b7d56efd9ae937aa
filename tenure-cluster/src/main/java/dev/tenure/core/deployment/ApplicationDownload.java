package dev.tenure.core.deployment;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.node.Node;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import java.util.Map;
import java.util.function.Function;

/** Gives the current application to a node that stores no replica, or missed a deployment. */
public final class ApplicationDownload {
  /**
   * Takes a shard as four bytes and a {@link VersionPin} as eight, and returns the {@link
   * CodeBundle} that the shard's replica stores. A follower returns it only if it has that pin.
   */
  public static final String COMMAND = "download-application";

  private ApplicationDownload() {}

  /** Registers {@link #COMMAND}. Event loop only. */
  public static void registerCommand(Node node) {
    node.getAdminRegistry()
        .registerCommand(
            COMMAND,
            (arguments, callback) ->
                callback.accept(
                    readBundle(node, arguments.readInt(), new VersionPin(arguments.readLong()))));
  }

  /**
   * Loads the result of {@link #COMMAND}, off the event loop.
   *
   * @throws IllegalArgumentException if it is not a valid application
   */
  public static Application loadApplication(VersionedRunner runner, byte[] bundle) {
    return runner.loadApplication(new CodeBundle(bundle));
  }

  /** Like {@link #loadApplication}, in a process that runs no events. */
  public static Schema loadSchema(
      byte[] bundle, Function<Map<String, byte[]>, ApplicationCode> loader) {
    return new ApplicationCache(loader).loadApplication(new CodeBundle(bundle)).code().getSchema();
  }

  private static AdminResult readBundle(Node node, int shard, VersionPin pin) {
    ShardHost host = node.getShardHost();
    boolean isLeader = host != null && host.getLeader(shard) != null;
    UnitStore store = host == null ? null : host.getStore(shard);
    byte[] version =
        store == null ? null : store.getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
    if (host == null || store == null || version == null) {
      return AdminResult.ofNotLeader();
    }
    String digest = ApplicationVersion.decode(version).digest();
    byte[] bundle =
        isLeader || VersionPin.ofDigest(digest).equals(pin)
            ? store.getValue(SystemContexts.APPLICATION, ApplicationKeys.createBundleKey(digest))
            : null;
    return bundle == null ? AdminResult.ofNotLeader() : AdminResult.ofSuccess(bundle);
  }
}
