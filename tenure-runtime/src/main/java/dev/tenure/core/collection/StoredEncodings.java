package dev.tenure.core.collection;

import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.CollectionModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.value.FieldTrees;
import dev.tenure.core.value.KeyCodec;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Joins the units of a field to one encoded value, without constructing an application's value. */
public final class StoredEncodings {
  private StoredEncodings() {}

  /**
   * Returns the encoding of {@code field}, or null if it is absent or a view of another field.
   *
   * @param onTruncation receives the entry count of a collection of over {@code entryLimit} units
   */
  public static byte @Nullable [] readEncoding(
      FieldModel field, CollectionHost host, int entryLimit, IntConsumer onTruncation) {
    ContextUnits units = host.getUnits();
    if (field.getKind() != FieldKind.COLLECTION) {
      return units.readUnit(field.getUnitKey());
    }
    CollectionModel model = field.getCollection();
    FieldLayout layout = FieldLayout.readLayout(field, units, host);
    if (layout != null && !layout.hasEntries()) {
      return units.readUnit(model.keyCodec().createNullKey());
    }
    List<Unit> entries = units.scanUnits(model.entryPrefix(), model.entryEnd(), false, entryLimit);
    long entryCount = CounterCodec.decode(units.readUnit(field.getUnitKey()));
    if (entryCount > entryLimit) {
      onTruncation.accept(Math.toIntExact(entryCount));
    }
    ByteWriter content = new ByteWriter();
    for (Unit entry : entries) {
      if (!model.isSequence()) {
        content.writeRaw(encodeKey(model.keyCodec(), entry, host));
      }
      if (model.kind() != CollectionModel.Kind.SET
          && model.kind() != CollectionModel.Kind.SORTED_SET) {
        content.writeRaw(model.keyCodec().getStoredKeys().getValue(entry.value()));
      }
    }
    return FieldTrees.joinEntries(field.getCodec(), entries.size(), content);
  }

  private static byte[] encodeKey(KeyCodec codec, Unit entry, CollectionHost host) {
    byte[] storedKey = codec.getStoredKeys().getStoredKey(entry.value());
    return storedKey.length > 0 ? storedKey : codec.toValueEncoding(entry.key(), host);
  }
}
