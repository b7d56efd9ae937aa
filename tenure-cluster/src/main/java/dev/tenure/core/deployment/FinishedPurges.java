package dev.tenure.core.deployment;

import dev.tenure.core.backup.DroppedStateEraser.Erasure;
import dev.tenure.core.backup.DroppedStateEraser.Scope;
import dev.tenure.core.execution.Drop;
import dev.tenure.core.execution.VersionHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The purges that no deployment will repeat, and that a recovered shard can have lost. */
public final class FinishedPurges {
  private final VersionHistory history;
  private final SchemaDescriptor descriptor;

  /** Takes the stored {@code history} and {@code descriptor} of one version, null if absent. */
  public FinishedPurges(byte @Nullable [] history, byte @Nullable [] descriptor) {
    this.history = history == null ? VersionHistory.EMPTY : VersionHistory.decode(history);
    this.descriptor =
        descriptor == null
            ? new SchemaDescriptor(List.of(), List.of(), false, StoredIdentities.EMPTY, null)
            : SchemaDescriptor.decode(descriptor);
  }

  /**
   * Returns the passes that a shard at {@code versionNumber} needs. Contexts are deleted in a pass
   * of their own, after the dropped fields that hold them.
   */
  public List<List<Erasure>> listPasses(int versionNumber) {
    List<Erasure> fields = new ArrayList<>();
    List<Erasure> contexts = new ArrayList<>();
    for (VersionHistory.Purge purge : history.purges()) {
      Drop drop = purge.drop();
      if (purge.lastVersionNumber() < versionNumber
          || descriptor.getPendingDrops().contains(drop)) {
        continue;
      }
      if (drop.kind() == Drop.Kind.FIELD) {
        fields.add(new Erasure(Scope.FIELD, drop.classId(), drop.memberId()));
      } else if (drop.kind() == Drop.Kind.CLASS) {
        fields.add(new Erasure(Scope.ALL_FIELDS, drop.classId(), 0));
        // The descriptor keeps a dropped class only if a remaining field may hold its instances.
        boolean mayBeHeld = descriptor.listDrops().anyMatch(drop::equals);
        contexts.add(
            new Erasure(mayBeHeld ? Scope.UNOWNED_CONTEXT : Scope.CONTEXT, drop.classId(), 0));
      }
    }
    return Stream.of(fields, contexts).filter(pass -> !pass.isEmpty()).toList();
  }
}
