package dev.tenure.core.backup;

import dev.tenure.core.commit.RestoredAttempts;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.PageSink;
import dev.tenure.core.run.StateView;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.store.WriteBatch;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state that a restore of a backup would give some of its classes, in memory. A read of any
 * other class misses, and {@link #loadMissedClass} then adds it. One thread uses a view.
 */
public final class BackupView implements StateView {
  private final BackupFile backup;
  private final long maxBytes;
  private final List<UnitStore> stores;
  private final Set<Integer> loadedClassIds = new HashSet<>();
  private @Nullable Integer missedClassId;

  /** Creates a view without classes, whose stores may take up to {@code maxBytes}. */
  public BackupView(BackupFile backup, long maxBytes) {
    this.backup = backup;
    this.maxBytes = maxBytes;
    this.stores = Stream.generate(UnitStore::new).limit(backup.getHeader().shardCount()).toList();
  }

  /** Adds the contexts whose keys have {@code classId}, with one pass over the backup. */
  public void loadClass(int classId) throws IOException {
    RestoredAttempts attempts = new RestoredAttempts();
    backup.visitBatches((shard, batch) -> {
      UnitStore store = stores.get(shard);
      WriteBatch.decode(
          batch,
          id -> id == classId || ContextKey.isSystemClass(id),
          (context, key, value) -> {
            if (!attempts.interceptWrite(shard, context, key, value)
                && context.getClassId() == classId) {
              store.putValue(context, key, value);
            }
          });
      checkSize();
    });
    for (ContextClaims claims : attempts.listDecidedClaims()) {
      if (claims.context().getClassId() == classId) {
        applyEffects(claims);
      }
    }
    loadedClassIds.add(classId);
  }

  /** Loads the class of the last miss, and returns false if there has been none since. */
  public boolean loadMissedClass() throws IOException {
    if (missedClassId == null) {
      return false;
    }
    loadClass(missedClassId);
    missedClassId = null;
    return true;
  }

  /** Returns the sorted keys with {@code rootId} whose concrete class {@code filter} accepts. */
  public List<ContextKey> listContexts(int rootId, IntPredicate filter) {
    List<ContextKey> contexts = new ArrayList<>();
    for (UnitStore store : stores) {
      for (ContextKey context : store.getContexts()) {
        byte[] header =
            context.getClassId() == rootId ? store.getValue(context, UnitKeys.HEADER) : null;
        if (header != null
            && Header.decode(header) instanceof Header.Resident resident
            && filter.test(resident.classId())) {
          contexts.add(context);
        }
      }
    }
    Collections.sort(contexts);
    return contexts;
  }

  @Override
  public ShardLayout getShardLayout() {
    return backup.getHeader().shardLayout();
  }

  @Override
  public int getCoordinatorShard() {
    return 0;
  }

  @Override
  public boolean isPlacedByOwnership() {
    return backup.getHeader().policy() == PlacementPolicy.OWNERSHIP;
  }

  @Override
  public int locateContext(ContextKey context) {
    int hashShard = getShardLayout().getHashShard(context);
    return Header.findHomeShard(hashShard, readUnit(hashShard, context, UnitKeys.HEADER));
  }

  @Override
  public void openPage(int shard, ContextKey context, boolean isCopied, PageSink sink) {
    if (loadedClassIds.contains(context.getClassId())) {
      stores.get(shard).openCursor(context).openPage(isCopied, sink);
    }
  }

  @Override
  public byte @Nullable [] readUnit(int shard, ContextKey context, byte[] key) {
    return getStore(shard, context).getValue(context, key);
  }

  @Override
  public byte @Nullable [] readUnitOrAssume(
      int shard, ContextKey context, byte[] key, byte @Nullable [] assumed) {
    return readUnit(shard, context, key);
  }

  @Override
  public List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    return limit == 0 || UnitKeys.compare(from, to) >= 0
        ? List.of()
        : getStore(shard, context).scanUnits(context, from, to, isDescending, limit);
  }

  @Override
  public void prefetchContext(ContextKey context) {}

  private UnitStore getStore(int shard, ContextKey context) {
    if (!loadedClassIds.contains(context.getClassId())) {
      missedClassId = context.getClassId();
      throw new CacheMissException();
    }
    return stores.get(shard);
  }

  private void applyEffects(ContextClaims claims) {
    UnitStore store = stores.get(claims.shard());
    for (Claim claim : claims.claims()) {
      if (claim.hasEffect()) {
        byte[] value = store.getValue(claims.context(), claim.key());
        store.putValue(claims.context(), claim.key(), Effect.applyTo(claim.effect(), value));
      }
    }
  }

  private void checkSize() throws IOException {
    if (stores.stream().mapToLong(UnitStore::getReservedBytes).sum() > maxBytes) {
      throw new IOException(
          "the contexts of one class take more than %d MiB; raise the heap limit, as in TENURE_JAVA_OPTIONS=-Xmx16g"
              .formatted(maxBytes >> 20));
    }
  }
}
