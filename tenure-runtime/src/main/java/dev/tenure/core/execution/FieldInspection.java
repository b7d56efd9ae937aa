package dev.tenure.core.execution;

import dev.tenure.core.collection.StoredEncodings;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.FieldTrees;
import dev.tenure.core.value.TreeRecording;
import dev.tenure.core.value.ValueCodec;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The read-only system event that returns the fields of one context as a {@link TreeRecording}: a
 * map with {@link #TYPE_MEMBER}, {@link #ID_MEMBER} and a member for each field.
 */
public final class FieldInspection {
  public static final String TYPE_MEMBER = "@type";
  public static final String ID_MEMBER = "@id";

  /** The home shard. Only in a summary, like the next two members. */
  public static final String SHARD_MEMBER = "@shard";

  public static final String OWNERS_MEMBER = "@owners";

  /** A map from the name of each member that shows only its first entries to its entry count. */
  public static final String TRUNCATED_MEMBER = "@truncated";

  /** How many entries of each collection, and how many owners, a summary has. */
  public static final int SUMMARY_ENTRY_LIMIT = 20;

  /** How much of the context is read. */
  public enum Extent {
    SUMMARY,
    /** All fields, within the limits of an event and of its result. */
    COMPLETE,
    /** All fields, of any size. Only for a view that belongs to no node. */
    UNLIMITED
  }

  private final ContextTable table;
  private final ContextInstance instance;
  private final Extent extent;
  private final FieldTrees trees;
  private final TreeRecording output = new TreeRecording();
  private final Map<String, Integer> truncatedCounts = new LinkedHashMap<>();

  FieldInspection(ContextTable table, ContextKey context, Extent extent) {
    if (extent == Extent.UNLIMITED) {
      // This lifts the transaction's limits.
      table.getTransaction().discardWrites();
    }
    table.enterTarget(context);
    this.table = table;
    this.instance = table.getInstance(context);
    this.extent = extent;
    this.trees = table.getCatalog().getFieldTrees();
  }

  byte[] recordFields() {
    ClassModel model =
        table.getCatalog().getContextClass(instance.getUnits().peekHeader().classId()).model;
    output.beginMap();
    writeMember(TYPE_MEMBER, model.toString());
    writeMember(ID_MEMBER, instance.getKey().getId());
    for (FieldModel field : model.getFields()) {
      // A subclass may hide a field with another of the same name.
      writeField(
          field.equals(model.findField(field.getName())) ? field.getName() : field.toString(),
          field);
    }
    if (extent == Extent.SUMMARY) {
      writeSummaryMembers();
    }
    output.endMap();
    if (extent != Extent.UNLIMITED && output.getByteCount() > ValueCodec.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the fields of %s exceed the limit of %d bytes; use 'tenure export'"
              .formatted(instance, ValueCodec.MAX_BYTES));
    }
    return output.toByteArray();
  }

  private void writeField(String name, FieldModel field) {
    int entryLimit = extent == Extent.SUMMARY ? SUMMARY_ENTRY_LIMIT : Integer.MAX_VALUE;
    byte[] encoding;
    try {
      encoding = encodeField(name, field, entryLimit);
    } catch (RuntimeException _) {
      // A result has limits that a field lacks, and a value may name what a deployment has dropped.
      encoding =
          StoredEncodings.readEncoding(
              field, instance, entryLimit, entryCount -> truncatedCounts.put(name, entryCount));
    }
    output.writeName(name);
    if (encoding == null) {
      output.writeScalar(null);
    } else {
      trees.writeEncodedValue(field.getCodec(), encoding, output);
    }
  }

  /** Returns the value that an event reads, encoded as a result. */
  private byte[] encodeField(String name, FieldModel field, int entryLimit) {
    Object value = instance.readField(field.getIndex());
    if (field.getKind() != FieldKind.COLLECTION || value == null) {
      return field.getCodec().encodeResult(value, instance);
    }
    byte[] encoding = trees.encodeEntries(field.getCodec(), value, entryLimit, instance);
    int entryCount = value instanceof Map<?, ?> map ? map.size() : ((Collection<?>) value).size();
    if (entryCount > entryLimit) {
      truncatedCounts.put(name, entryCount);
    }
    return encoding;
  }

  /** Owners are not counted, so a truncated list of them has the entry count null. */
  private void writeSummaryMembers() {
    writeMember(SHARD_MEMBER, instance.getUnits().getShard());
    List<ContextKey> owners =
        table.beginGraphChange().readOwners(instance.getUnits(), SUMMARY_ENTRY_LIMIT + 1);
    output.writeName(OWNERS_MEMBER);
    output.beginList();
    owners.stream()
        .limit(SUMMARY_ENTRY_LIMIT)
        .forEach(owner -> output.writeScalar(table.getCatalog().describeContext(owner)));
    output.endList();
    output.writeName(TRUNCATED_MEMBER);
    output.beginMap();
    truncatedCounts.forEach(this::writeMember);
    if (owners.size() > SUMMARY_ENTRY_LIMIT) {
      writeMember(OWNERS_MEMBER, null);
    }
    output.endMap();
  }

  private void writeMember(String name, @Nullable Object scalar) {
    output.writeName(name);
    output.writeScalar(scalar);
  }
}
