package dev.tenure.core.request;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.environment.Message;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of one shard's {@link SystemContexts#TOKENS}.
 *
 * <p>A revocation overrides a creation, in whichever order they arrive. Only that of {@link
 * Caller#SHARED} is ever removed.
 *
 * @param named the valid named tokens
 * @param revoked {@link Caller#SHARED} if it is revoked, and the named tokens that were revoked
 *     under format 9 or later
 */
public record TokenList(List<Caller> named, List<Caller> revoked) implements Message {
  private static final byte[] REVOKED_PREFIX = UnitKeys.createEntryPrefix(2);

  /** Receives a unit that differs between two lists. A null value is an absent unit. */
  @FunctionalInterface
  public interface ChangeConsumer {
    void accept(byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue);
  }

  public TokenList {
    named = sortCallers(named.stream());
    revoked = sortCallers(revoked.stream());
  }

  public static TokenList ofUnits(Collection<Unit> units) {
    return new TokenList(
        units.stream().filter(unit -> !isRevocation(unit)).map(TokenList::decodeCaller).toList(),
        units.stream().filter(TokenList::isRevocation).map(TokenList::decodeCaller).toList());
  }

  public static TokenList readFrom(ByteReader reader) {
    return new TokenList(reader.readList(Caller::readFrom), reader.readList(Caller::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(named, Caller::writeTo).writeList(revoked, Caller::writeTo);
  }

  /** Returns the valid tokens of clients, with {@link Caller#SHARED} first if it is one. */
  public List<Caller> listValidCallers() {
    return revoked.contains(Caller.SHARED)
        ? named
        : Stream.concat(Stream.of(Caller.SHARED), named.stream()).toList();
  }

  /** Adds the named {@code callers} unless they are revoked, and reinstates the shared one. */
  public TokenList admitCallers(List<Caller> callers) {
    Stream<Caller> added =
        callers.stream().filter(each -> !each.equals(Caller.SHARED) && !revoked.contains(each));
    return new TokenList(
        Stream.concat(named.stream(), added).toList(),
        revoked.stream()
            .filter(each -> !each.equals(Caller.SHARED) || !callers.contains(each))
            .toList());
  }

  public TokenList revokeCallers(Collection<Caller> callers) {
    return new TokenList(
        named.stream().filter(each -> !callers.contains(each)).toList(),
        Stream.concat(revoked.stream(), callers.stream()).toList());
  }

  /** Returns what format 8 stores, which records no revocation of a named token. */
  public TokenList omitNamedRevocations() {
    return new TokenList(named, revoked.stream().filter(Caller.SHARED::equals).toList());
  }

  /** Passes the writes that turn this list into {@code next}, in order of their keys. */
  public void forEachChange(TokenList next, ChangeConsumer consumer) {
    Map<byte[], byte[]> oldUnits = encodeUnits();
    Map<byte[], byte[]> newUnits = next.encodeUnits();
    Map<byte[], byte[]> allUnits = new TreeMap<>(UnitKeys.ORDER);
    allUnits.putAll(oldUnits);
    allUnits.putAll(newUnits);
    for (byte[] key : allUnits.keySet()) {
      if (oldUnits.containsKey(key) != newUnits.containsKey(key)) {
        consumer.accept(key, oldUnits.get(key), newUnits.get(key));
      }
    }
  }

  private Map<byte[], byte[]> encodeUnits() {
    Map<byte[], byte[]> units = new TreeMap<>(UnitKeys.ORDER);
    named.forEach(caller -> units.put(Caller.createUnitKey(caller.toString()), caller.encode()));
    revoked.forEach(caller -> units.put(createRevocationKey(caller), caller.encode()));
    return units;
  }

  private static byte[] createRevocationKey(Caller caller) {
    return UnitKeys.concatenate(
        caller.equals(Caller.SHARED) ? Caller.KEY_PREFIX : REVOKED_PREFIX,
        caller.toString().getBytes(StandardCharsets.US_ASCII));
  }

  private static boolean isRevocation(Unit unit) {
    return UnitKeys.hasPrefix(unit.key(), REVOKED_PREFIX)
        || decodeCaller(unit).equals(Caller.SHARED);
  }

  private static Caller decodeCaller(Unit unit) {
    return Caller.readFrom(new ByteReader(unit.value()));
  }

  private static List<Caller> sortCallers(Stream<Caller> callers) {
    return callers.distinct().sorted(Comparator.comparing(Caller::toString)).toList();
  }
}
