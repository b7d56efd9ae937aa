package dev.tenure.core.collection;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.CollectionModel;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.ContainerShape;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.Projection;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import dev.tenure.core.value.Wrapper;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the units of a collection field hold what was assigned to it.
 *
 * <p>A layout other than the default, which is usually {@link Simple#PLAIN}, is a unit of its own,
 * and sets the field's bit in the header's {@link Header.Resident#layoutMask}. A run has the header
 * anyway, so a plain field costs no further read or claim.
 */
sealed interface FieldLayout {
  /** Stored data depends on the order. */
  enum Simple implements FieldLayout {
    /** One unit for each entry of the default class of the declared interface. */
    PLAIN,
    /** Like {@link #PLAIN}, and equal to null while it is empty. */
    UNASSIGNED,
    NULL,
    /** One entry whose value is the whole collection. */
    WHOLE
  }

  /** One unit for each entry, presented with {@code shape}. */
  record Shaped(ContainerShape shape) implements FieldLayout {}

  /** No entry: the field is a view of the collection in the sibling field {@code sourceId}. */
  record View(int sourceId, List<Projection> projections, Wrapper wrapper, boolean isReadOnly)
      implements FieldLayout {}

  int SHAPED_CODE = 0x40;
  int VIEW_CODE = 0x41;
  ValueCodec CODEC =
      new ValueCodecs(ClassCatalog.ofClasses(List.of())).getCodec(ValueType.of(byte[].class));

  /** Returns null if {@code field} has no layout unit. */
  static @Nullable FieldLayout readLayout(
      FieldModel field, ContextUnits units, ContextResolver resolver) {
    if ((units.readLayoutMask() & getMaskBit(field.getId())) == 0) {
      return null;
    }
    CollectionModel model = field.getCollection();
    Object bytes = CODEC.decode(units.readUnit(createUnitKey(field.getId())), resolver);
    if (bytes == null) {
      return null;
    }
    ByteReader input = new ByteReader((byte[]) bytes);
    int code = input.readByte();
    return switch (code) {
      case SHAPED_CODE -> new Shaped(model.keyCodec().readShape(input));
      case VIEW_CODE ->
          new View(
              input.readInt(),
              input.readList(reader -> reader.readEnum(Projection.values())),
              input.readEnum(Wrapper.values()),
              input.readBoolean());
      default -> Simple.values()[code];
    };
  }

  static void deleteLayout(int fieldId, ContextUnits units) {
    units.deleteUnit(createUnitKey(fieldId));
  }

  default void writeLayout(int fieldId, ContextUnits units, ContextResolver resolver) {
    ByteWriter output = new ByteWriter(16);
    switch (this) {
      case Simple simple -> output.writeEnum(simple);
      case Shaped shaped -> shaped.shape().writeTo(output.writeByte(SHAPED_CODE));
      case View view ->
          output
              .writeByte(VIEW_CODE)
              .writeInt(view.sourceId())
              .writeList(view.projections(), (projection, writer) -> writer.writeEnum(projection))
              .writeEnum(view.wrapper())
              .writeBoolean(view.isReadOnly());
    }
    units.writeUnit(createUnitKey(fieldId), CODEC.encode(output.toByteArray(), resolver));
    units.writeHeader(units.peekHeader().addLayoutBits(getMaskBit(fieldId)));
  }

  /** Returns whether the field's elements are units of their own. */
  default boolean hasEntries() {
    return this == Simple.PLAIN || this == Simple.UNASSIGNED || this instanceof Shaped;
  }

  /** Fields may share a bit, which costs the plain one a read. */
  private static int getMaskBit(int fieldId) {
    return 1 << Math.floorMod(fieldId, Header.LAYOUT_BIT_COUNT);
  }

  /** The suffixes 0 and 1 are those of {@link ElementSequence}. */
  private static byte[] createUnitKey(int fieldId) {
    return UnitKeys.concatenate(UnitKeys.createFieldKey(fieldId), new byte[] {2});
  }
}
