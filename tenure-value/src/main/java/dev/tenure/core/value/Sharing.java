package dev.tenure.core.value;

import dev.tenure.Ref;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How one version of an application stores an instance of a class in several locations. Stored
 * descriptors depend on the order of the constants.
 */
public enum Sharing {
  /** The class has a field that is not final, so the event is rejected. */
  REJECTED,
  /** As copies, since the version cannot compare instances by identity. */
  COPIES,
  /** With an id from {@link ObjectIdentities}. */
  OBJECT_ID,
  /** Like {@link #OBJECT_ID}, for a class whose inherited {@code equals} compares by identity. */
  INHERITED_EQUALS;

  public boolean hasObjectId() {
    return this == OBJECT_ID || this == INHERITED_EQUALS;
  }

  /** Classifies each class that the values of {@code survey} can contain, by its stored name. */
  public static Map<String, Sharing> classifyClasses(ValueCodecs codecs, TypeSurvey survey) {
    Map<String, Sharing> sharingByClass = new HashMap<>();
    for (Class<?> type : survey.listValueClasses()) {
      if (codecs.getExactCodec(ValueType.of(type)) instanceof StructCodec struct) {
        sharingByClass.put(StoredNames.getStoredName(type), classifyStruct(type, struct));
      }
    }
    for (ValueType declared : survey.listTypes()) {
      Stream.<Class<?>>concat(Scalars.listClasses().stream(), Stream.of(Ref.class))
          .filter(type ->
              declared.rawClass().isAssignableFrom(type)
                  && (type == String.class
                      || LibraryConstants.supportsClass(type)
                      || LibraryConstants.isUncachedBox(type)))
          .forEach(type ->
              sharingByClass.put(
                  type.getName(), codecs.isComparedByIdentity(type) ? OBJECT_ID : COPIES));
    }
    return sharingByClass;
  }

  private static Sharing classifyStruct(Class<?> type, StructCodec codec) {
    if (codec.hasMutableField()) {
      return REJECTED;
    } else if (ConstantAliases.inheritsEquals(type)) {
      return INHERITED_EQUALS;
    }
    return codec.hasIdentity() ? OBJECT_ID : COPIES;
  }
}
