package dev.tenure.core.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.hook.CurrencyHooks;
import dev.tenure.core.unit.Digests;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.Collections;
import java.util.Currency;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Identifies the data that updates of one JDK release change: a digest of each time zone's rules,
 * of each currency, and of each country's currency.
 */
public record RegionalRules(SortedMap<String, Long> digestsById) {
  /** The value of a cluster in which no event has used a time zone or a currency. */
  public static final RegionalRules NONE = new RegionalRules(Collections.emptySortedMap());

  /** Loads the rules of every zone and currency on first use. */
  private static final class Local {
    static final RegionalRules DIGESTS = computeDigests();
  }

  /** Returns the digests of this JVM's database. The first call must not be on the event loop. */
  public static RegionalRules getLocal() {
    return Local.DIGESTS;
  }

  public boolean isEmpty() {
    return digestsById.isEmpty();
  }

  static RegionalRules readFrom(ByteReader reader) {
    SortedMap<String, Long> digests = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      digests.put(reader.readString(), reader.readLong());
    }
    return new RegionalRules(digests);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(digestsById.size());
    digestsById.forEach((id, digest) -> writer.writeString(id).writeLong(digest));
  }

  /** Returns the ids that {@code other} lacks, adds, or has other rules for. */
  SortedSet<String> findDifferentIds(RegionalRules other) {
    SortedSet<String> ids = new TreeSet<>(digestsById.keySet());
    ids.addAll(other.digestsById.keySet());
    ids.removeIf(id -> Objects.equals(digestsById.get(id), other.digestsById.get(id)));
    return ids;
  }

  private static RegionalRules computeDigests() {
    SortedMap<String, Long> digests = new TreeMap<>();
    for (String id : ZoneId.getAvailableZoneIds()) {
      // The serialized form is specified, and unlike the getters it has the standard offsets.
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
        output.writeObject(ZoneId.of(id).getRules());
      } catch (IOException e) {
        throw new UncheckedIOException("cannot serialize the rules of time zone " + id, e);
      }
      digests.put(id, computeDigest(bytes.toByteArray()));
    }
    for (Currency currency : Currency.getAvailableCurrencies()) {
      digests.put(
          CurrencyHooks.getCurrencyId(currency.getCurrencyCode()),
          (long) currency.getNumericCode() << Integer.SIZE
              | Integer.toUnsignedLong(currency.getDefaultFractionDigits()));
    }
    for (String country : Locale.getISOCountries()) {
      String code = String.valueOf(Currency.getInstance(Locale.of("", country)));
      digests.put(CurrencyHooks.getCountryId(country), computeDigest(code.getBytes(UTF_8)));
    }
    return new RegionalRules(digests);
  }

  private static long computeDigest(byte[] bytes) {
    return new ByteReader(Digests.createDigest().digest(bytes)).readLong();
  }
}
