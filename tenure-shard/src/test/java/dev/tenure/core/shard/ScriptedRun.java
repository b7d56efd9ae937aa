package dev.tenure.core.shard;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.run.StateView;
import dev.tenure.core.topic.TopicMessage;
import dev.tenure.core.topic.Topics;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One run of a scripted event, which works on counters directly and needs no application classes.
 */
final class ScriptedRun {
  /** Rejects the event. */
  static final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private record Touched(int shard, long level, TreeMap<byte[], Claim> claims) {}

  private final StateView view;
  private final long timeUs;
  private final long randomSeed;
  private final Map<ContextKey, Touched> contexts = new LinkedHashMap<>();

  ScriptedRun(StateView view, long timeUs, long randomSeed) {
    this.view = view;
    this.timeUs = timeUs;
    this.randomSeed = randomSeed;
  }

  /** Returns the incarnation that a context created by this run would have. */
  long computeIncarnation() {
    return Header.Resident.ofNewContext(/* classId= */ 1000, /* level= */ 1, timeUs, randomSeed)
        .incarnation();
  }

  long readTimeUs() {
    view.recordTimeRead();
    return timeUs;
  }

  /** Reads field 0 of the instance of {@code systemContext} at {@code shard}. */
  long readSystemCounter(int shard, ContextKey systemContext) {
    contexts.putIfAbsent(systemContext, new Touched(shard, 0, new TreeMap<>(UnitKeys.ORDER)));
    return readField(systemContext, 0);
  }

  /** Publishes a message whose nonce is {@code number} to the partition on {@code shard}. */
  long publishNumber(int shard, String topic, long number) {
    ByteWriter message = new ByteWriter();
    new TopicMessage(timeUs, number, "key", new byte[0]).writeTo(message);
    TreeMap<byte[], Claim> claims = new TreeMap<>(UnitKeys.ORDER);
    claims.put(
        UnitKeys.ENTRIES,
        new Claim(UnitKeys.ENTRIES, Guard.ANY, new Effect.Put(message.toByteArray())));
    contexts.put(Topics.createPublicationContext(topic, "key"), new Touched(shard, 0, claims));
    return number;
  }

  /** Writes the application's context at {@code shard}, as a deployment does. */
  long incrementVersion(int shard) {
    readSystemCounter(shard, SystemContexts.APPLICATION);
    return incrementField(SystemContexts.APPLICATION, 0);
  }

  StateView getView() {
    return view;
  }

  /** Reads the fields below {@code endField} as one range, and returns how many are stored. */
  long countFields(ContextKey context, int endField) {
    Touched touched = touchContext(context);
    byte[] end = UnitKeys.createFieldKey(endField);
    List<Unit> units =
        view.scanUnits(touched.shard(), context, UnitKeys.FIELDS, end, false, endField);
    touched
        .claims()
        .put(UnitKeys.FIELDS, new Claim(UnitKeys.FIELDS, Guard.ofRange(end, units), Effect.NONE));
    return units.size();
  }

  /** Returns the size of the field, and assumes that it is absent unless it is cached. */
  long measureCachedField(ContextKey context, int field) {
    Touched touched = touchContext(context);
    byte[] key = UnitKeys.createFieldKey(field);
    byte[] value = view.readUnitOrAssume(touched.shard(), context, key, null);
    touched.claims().put(key, new Claim(key, Guard.ofValue(value), Effect.NONE));
    return value == null ? 0 : value.length;
  }

  long readField(ContextKey context, int field) {
    return CounterCodec.decode(readBytes(context, field));
  }

  byte[] readBytes(ContextKey context, int field) {
    Touched touched = touchContext(context);
    byte[] key = UnitKeys.createFieldKey(field);
    byte[] value = view.readUnit(touched.shard(), context, key);
    touched.claims().put(key, new Claim(key, Guard.ofValue(value), Effect.NONE));
    return value;
  }

  /** Reads the field exactly, assigns it one more, and returns the new value. */
  long incrementField(ContextKey context, int field) {
    return assignField(context, field, readField(context, field) + 1);
  }

  /** Reads the field exactly, assigns it {@code value}, and returns that. */
  long assignField(ContextKey context, int field, long value) {
    readField(context, field);
    replaceEffect(context, UnitKeys.createFieldKey(field), CounterCodec.encode(value));
    return value;
  }

  /** Adds one under escrow, and rejects the event if the field has reached {@code limit}. */
  long addBelowLimit(ContextKey context, int field, long limit) {
    return addBelowLimit(context, field, limit, 1);
  }

  long addBelowLimit(ContextKey context, int field, long limit, long delta) {
    Touched touched = touchContext(context);
    byte[] key = UnitKeys.createFieldKey(field);
    if (CounterCodec.decode(view.readUnit(touched.shard(), context, key)) >= limit) {
      touched
          .claims()
          .put(key, new Claim(key, new Guard.Interval(limit, Long.MAX_VALUE), Effect.NONE));
      throw new Rejection();
    }
    touched
        .claims()
        .put(
            key,
            new Claim(key, new Guard.Interval(Long.MIN_VALUE, limit - 1), new Effect.Add(delta)));
    return 0;
  }

  /** Compares the field with zero under escrow, and adds nothing. */
  long requireNonNegative(ContextKey context, int field) {
    byte[] key = UnitKeys.createFieldKey(field);
    touchContext(context)
        .claims()
        .put(key, new Claim(key, new Guard.Interval(0, Long.MAX_VALUE), Effect.NONE));
    return 0;
  }

  /** Creates the context, or changes its level. */
  long writeField(ContextKey context, int field, int byteCount) {
    readField(context, field);
    replaceEffect(context, UnitKeys.createFieldKey(field), new byte[byteCount]);
    return byteCount;
  }

  long setLevel(ContextKey context, long level) {
    replaceEffect(
        context, UnitKeys.HEADER, new Header.Resident(context.getClassId(), level, 1).encode());
    return level;
  }

  Footprint buildFootprint(boolean hasEffects) {
    List<ContextClaims> claims = new ArrayList<>();
    contexts.forEach((context, touched) ->
        claims.add(
            new ContextClaims(
                touched.shard(),
                context,
                touched.level(),
                touched.claims().values().stream()
                    .map(claim ->
                        hasEffects ? claim : new Claim(claim.key(), claim.guard(), Effect.NONE))
                    .toList())));
    boolean omitsGuards =
        !claims.isEmpty()
            && claims.stream()
                .allMatch(each ->
                    !each.hasEffect()
                        && !each.context().isSystem()
                        && each.shard() == view.getCoordinatorShard()
                        && view.mayOmitGuards(each.context()));
    return omitsGuards ? new Footprint(new ArrayList<>(), false) : new Footprint(claims);
  }

  private void replaceEffect(ContextKey context, byte[] key, byte[] value) {
    touchContext(context)
        .claims()
        .compute(key, (_, claim) -> new Claim(key, claim.guard(), new Effect.Put(value)));
  }

  private Touched touchContext(ContextKey context) {
    return contexts.computeIfAbsent(
        context,
        _ -> {
          int shard = view.locateContext(context);
          byte[] header = view.readUnit(shard, context, UnitKeys.HEADER);
          Touched touched =
              new Touched(
                  shard,
                  header == null ? 0 : ((Header.Resident) Header.decode(header)).level(),
                  new TreeMap<>(UnitKeys.ORDER));
          touched
              .claims()
              .put(UnitKeys.HEADER, new Claim(UnitKeys.HEADER, Guard.ofValue(header), Effect.NONE));
          return touched;
        });
  }
}
