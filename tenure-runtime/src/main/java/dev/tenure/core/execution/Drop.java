package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TypeSurvey;
import java.util.List;

/**
 * State that a deployment gave up, and that {@link StatePurge} erases.
 *
 * @param classId the concrete context class, or the record or plain class of a {@code MEMBER} or
 *     {@code SUBTYPE}
 * @param memberId the id of the field or member; for a {@code CLASS}, that of its topmost class
 */
public record Drop(Kind kind, int classId, int memberId) {
  /** Stored data depends on the order of the constants. */
  public enum Kind {
    CLASS,
    FIELD,
    MEMBER,
    /** A {@code FIELD} whose purge has finished. Caches may still have its values. */
    ERASED_FIELD,
    /** A removed record or plain class, whose stored instances give up their contexts. */
    SUBTYPE,
    /** A field whose type no longer admits contexts. Its stored values may still hold some. */
    FORMER_OWNER,
    /** A collection field that starts unassigned, and that is newer than its class. */
    ADDED_COLLECTION,
    /** Any other collection field that starts unassigned, while the running version lacks it. */
    RETIRED_COLLECTION,
    /**
     * A {@code MEMBER} or {@code CLASS} whose purge has finished. Stored formats 1 to 4 have no
     * such record, and those up to 8 none for a class. See also {@link #ofUnsuppliedComponent}.
     */
    ERASED_MEMBER
  }

  /**
   * Returns the record that the constructor of the record class {@code classId} does not supply its
   * component {@code memberId}. It names no existing member, so cluster version 8 keeps and ignores
   * it.
   */
  public static Drop ofUnsuppliedComponent(int classId, int memberId) {
    return new Drop(Kind.ERASED_MEMBER, classId, ~memberId);
  }

  public Drop withKind(Kind newKind) {
    return new Drop(newKind, classId, memberId);
  }

  /** Returns whether a value of {@code field} can contain a member that {@code drops} name. */
  static boolean hasDroppedMembers(FieldModel field, List<Drop> drops) {
    return drops.stream()
        .filter(drop -> drop.kind == Kind.MEMBER)
        .anyMatch(drop ->
            TypeSurvey.of(field.getCodec()).listValueClasses().stream()
                .anyMatch(type -> StoredNames.getClassId(type) == drop.classId));
  }

  public static Drop readFrom(ByteReader reader) {
    return new Drop(reader.readEnum(Kind.values()), reader.readInt(), reader.readInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeEnum(kind).writeInt(classId).writeInt(memberId);
  }
}
