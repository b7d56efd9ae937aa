package dev.tenure.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.OwnershipException;
import dev.tenure.core.cache.NodeState;
import dev.tenure.core.cache.PlanningView;
import dev.tenure.core.cache.Slice;
import dev.tenure.core.cache.UnitCache;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.CounterProfiles;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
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
import java.util.stream.Stream;

/**
 * Stores one {@link Warehouse} in memory, and runs a sequence of events on its collection fields.
 */
final class WarehouseHost extends ItemResolver
    implements CollectionHost, SiblingFields, AutoCloseable {
  private static final ClassModel MODEL = Warehouse.SCHEMA.getClassModel(Warehouse.class);
  private static final ContextKey KEY = new ContextKey(MODEL.getId(), "w");

  final List<ContextKey> members = new ArrayList<>();

  /** The node leads no shard, so its cache stores the warehouse. */
  private final NodeState node = new NodeState(1, true, Long.MAX_VALUE);

  private final Map<String, CollectionField> fields = new LinkedHashMap<>();
  private final RunScope scope = RunScope.openWithoutEvent(Long.MAX_VALUE);
  private Transaction transaction = createTransaction();

  WarehouseHost() {
    Unit header = new Unit(UnitKeys.HEADER, new Header.Resident(MODEL.getId(), 1, 1).encode());
    node.getCache().putSlice(0, new Slice(KEY, UnitKeys.MIN, UnitKeys.MAX, List.of(header)));
  }

  /** Makes every later read of an entry miss the cache. */
  void forgetEntries() {
    node.getCache().forgetRange(0, KEY, UnitKeys.ENTRIES, UnitKeys.END);
  }

  CollectionField getField(String name) {
    return fields.computeIfAbsent(
        name, _ -> new CollectionField(MODEL.findField(name), this, this, /* isAdded= */ false));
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
    List<ContextClaims> contexts = transaction.buildFootprint(true).contexts();
    contexts.forEach(this::applyEffects);
    fields.clear();
    transaction.close();
    transaction = createTransaction();
    return contexts.stream().flatMap(context -> context.claims().stream().skip(1)).toList();
  }

  /** The cache drops a context whose header changes, so that one is stored anew. */
  private void applyEffects(ContextClaims context) {
    UnitCache cache = node.getCache();
    List<Claim> claims = context.claims();
    if (!claims.getFirst().hasEffect()) {
      cache.applyEffects(context);
      return;
    }
    List<Unit> units =
        getUnits().scanUnits(UnitKeys.FIELDS, UnitKeys.END, false, Integer.MAX_VALUE);
    Unit header = new Unit(UnitKeys.HEADER, getUnits().peekHeader().encode());
    cache.putSlice(
        0,
        new Slice(
            KEY,
            UnitKeys.MIN,
            UnitKeys.MAX,
            Stream.concat(Stream.of(header), units.stream()).toList()));
  }

  List<ContextKey> findStoredMembers() {
    List<ContextKey> found = new ArrayList<>();
    getUnits()
        .peekStoredUnits(UnitKeys.FIELDS, UnitKeys.END, false, Integer.MAX_VALUE)
        .forEach(unit -> Members.findMembers(unit, found::add));
    return found;
  }

  @Override
  public List<FieldModel> listFields() {
    return MODEL.getFields();
  }

  @Override
  public Object readField(FieldModel field) {
    return getField(field.getName()).getView();
  }

  @Override
  public Object peekField(FieldModel field) {
    return fields.containsKey(field.getName()) ? getField(field.getName()).peekView() : null;
  }

  @Override
  public ContextUnits getUnits() {
    return transaction.openContext(KEY);
  }

  @Override
  public void addMembers(List<ContextKey> added) {
    if (added.stream().anyMatch(member -> member.getId().equals("owner"))) {
      throw new OwnershipException("cycle");
    }
    members.addAll(added);
  }

  @Override
  public void removeMember(ContextKey member) {
    assertThat(members.remove(member)).as("%s is a member", member).isTrue();
  }

  @Override
  public void countSteps(int stepCount) {}

  @Override
  public void close() {
    transaction.close();
    scope.close();
  }

  private Transaction createTransaction() {
    return new Transaction(
        new PlanningView(node, 0), /* isViewAtomic= */ false, scope, new CounterProfiles());
  }

  @Override
  public boolean isDiscarded() {
    return false;
  }
}
