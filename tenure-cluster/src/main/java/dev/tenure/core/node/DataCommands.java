package dev.tenure.core.node;

import dev.tenure.core.admin.AdminRegistry;
import dev.tenure.core.environment.Message;
import dev.tenure.core.execution.FieldInspection;
import dev.tenure.core.execution.IndexStep;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.unit.ContextKey;

/**
 * The admin commands for an application's data. Each runs on the leader of the shard in its first
 * four bytes.
 */
public final class DataCommands {
  /** Returns the result of a {@link FieldInspection}. See {@link #encodeInspect}. */
  public static final String INSPECT = "inspect-context";

  /** Runs the {@link IndexStep} in its second argument. */
  public static final String INDEX_STEP = "index-step";

  private DataCommands() {}

  /** Returns the arguments of {@link #INSPECT}. */
  public static Message encodeInspect(int shard, ContextKey context, boolean isComplete) {
    return writer -> context.writeTo(writer.writeInt(shard).writeBoolean(isComplete));
  }

  static void registerCommands(AdminRegistry registry, NodeServices services) {
    registry.registerCommand(
        MigrationStep.COMMAND,
        (arguments, callback) -> MigrationStep.executeCommand(services, arguments, callback));
    services.registerSystemEvent(
        registry,
        INDEX_STEP,
        arguments -> SystemEvents.encodeIndexStep(IndexStep.readFrom(arguments)));
    services.registerSystemEvent(
        registry,
        INSPECT,
        arguments -> {
          FieldInspection.Extent extent =
              arguments.readBoolean()
                  ? FieldInspection.Extent.COMPLETE
                  : FieldInspection.Extent.SUMMARY;
          return SystemEvents.encodeInspect(ContextKey.readFrom(arguments), extent);
        });
  }
}
