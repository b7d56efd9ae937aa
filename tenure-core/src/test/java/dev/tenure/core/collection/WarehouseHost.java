package dev.tenure.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.OwnershipException;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.CounterProfiles;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.AliasDetector;
import dev.tenure.core.value.ItemResolver;
import dev.tenure.core.value.Members;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Stores one {@link Warehouse} in memory, and runs a sequence of events on its collection fields.
 */
final class WarehouseHost extends ItemResolver implements CollectionHost, StateView, AutoCloseable {
  private static final ClassModel MODEL = Warehouse.SCHEMA.getClassModel(Warehouse.class);
  private static final ContextKey KEY = new ContextKey(MODEL.getId(), "w");

  final List<ContextKey> members = new ArrayList<>();

  /** Whether reading an entry misses, as on a remote shard with an empty cache. */
  boolean isRemote;

  private final NavigableMap<byte[], byte[]> storedUnits = new TreeMap<>(UnitKeys::compare);
  private final Map<String, CollectionField> fields = new LinkedHashMap<>();
  private final RunScope scope = RunScope.openWithoutEvent(Long.MAX_VALUE);
  private Transaction transaction = new Transaction(this, scope, new CounterProfiles());

  WarehouseHost() {
    storedUnits.put(UnitKeys.HEADER, new Header.Resident(MODEL.getId(), 1, 1).encode());
  }

  CollectionField getField(String name) {
    return fields.computeIfAbsent(name, _ -> new CollectionField(MODEL.findField(name), this));
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <T> T getView(String fieldName) {
    return (T) getField(fieldName).getView();
  }

  void assignField(String name, Object source) {
    getField(name).assign(source, /* mayBeAliased= */ false);
  }

  List<ContextKey> getPrefetchHints() {
    return transaction.getPrefetchHints();
  }

  /**
   * Applies the current event, starts the next one, and returns the claims other than the header's.
   */
  List<Claim> commitEvent() {
    AliasDetector aliases = new AliasDetector();
    fields.values().forEach(field -> field.flush(aliases));
    List<Claim> claims =
        transaction.buildFootprint(true).contexts().stream()
            .flatMap(context -> context.claims().stream().skip(1))
            .toList();
    claims.forEach(claim ->
        storedUnits.compute(claim.key(), (_, value) -> Effect.applyTo(claim.effect(), value)));
    fields.clear();
    transaction = new Transaction(this, scope, new CounterProfiles());
    return claims;
  }

  List<ContextKey> findStoredMembers() {
    List<ContextKey> found = new ArrayList<>();
    storedUnits
        .tailMap(UnitKeys.FIELDS)
        .forEach((key, value) -> Members.findMembers(new Unit(key, value), found::add));
    return found;
  }

  @Override
  public ContextUnits getUnits() {
    return transaction.openContext(KEY);
  }

  @Override
  public void addMember(ContextKey member) {
    if (member.getId().equals("owner")) {
      throw new OwnershipException("cycle");
    }
    members.add(member);
  }

  @Override
  public void removeMember(ContextKey member) {
    assertThat(members.remove(member)).as("%s is a member", member).isTrue();
  }

  @Override
  public void countSteps(int stepCount) {}

  @Override
  public int getShardCount() {
    return 1;
  }

  @Override
  public int getCoordinatorShard() {
    return 0;
  }

  @Override
  public boolean isPlacedByOwnership() {
    return true;
  }

  @Override
  public boolean isAbandoned() {
    return false;
  }

  @Override
  public int locateContext(ContextKey context) {
    return 0;
  }

  @Override
  public byte[] readUnit(int shard, ContextKey context, byte[] key) {
    if (isRemote && UnitKeys.hasPrefix(key, UnitKeys.ENTRIES)) {
      throw new CacheMissException();
    }
    return storedUnits.get(key);
  }

  @Override
  public byte[] readUnitOrAssume(int shard, ContextKey context, byte[] key, byte[] assumed) {
    return isRemote ? assumed : storedUnits.get(key);
  }

  @Override
  public List<Unit> scanUnits(
      int shard, ContextKey context, byte[] from, byte[] to, boolean isDescending, int limit) {
    NavigableMap<byte[], byte[]> range = storedUnits.subMap(from, true, to, false);
    List<Unit> units = new ArrayList<>();
    for (var entries = (isDescending ? range.descendingMap() : range).entrySet().iterator();
        entries.hasNext() && units.size() < limit; ) {
      var entry = entries.next();
      units.add(new Unit(entry.getKey(), entry.getValue()));
    }
    return units;
  }

  @Override
  public void prefetchContext(ContextKey context) {}

  @Override
  public void close() {
    scope.close();
  }
}
