package dev.tenure.core.deployment;

import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.node.Node;
import dev.tenure.core.shard.ShardHost;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;

/** Gives the current application to a node that stores no replica, or missed a deployment. */
public final class ApplicationDownload {
  /** Takes a shard as four bytes, and returns the {@link CodeBundle} that its leader stores. */
  public static final String COMMAND = "download-application";

  private ApplicationDownload() {}

  /** Registers {@link #COMMAND}. Event loop only. */
  public static void registerCommand(Node node) {
    node.getAdminRegistry()
        .registerCommand(
            COMMAND,
            (arguments, callback) -> callback.accept(readBundle(node, arguments.readInt())));
  }

  /**
   * Loads the result of {@link #COMMAND}, off the event loop.
   *
   * @throws IllegalArgumentException if it is not a valid application
   */
  public static Application loadApplication(VersionedRunner runner, byte[] bundle) {
    return runner.loadApplication(new CodeBundle(bundle));
  }

  private static AdminResult readBundle(Node node, int shard) {
    ShardHost host = node.getShardHost();
    UnitStore store = host == null || host.getLeader(shard) == null ? null : host.getStore(shard);
    byte[] version =
        store == null ? null : store.getValue(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
    byte[] bundle =
        store == null || version == null
            ? null
            : store.getValue(
                SystemContexts.APPLICATION,
                ApplicationKeys.createBundleKey(ApplicationVersion.decode(version).digest()));
    return bundle == null ? AdminResult.ofNotLeader() : AdminResult.ofSuccess(bundle);
  }
}
