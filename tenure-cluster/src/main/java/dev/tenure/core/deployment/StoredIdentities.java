package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.value.Sharing;
import dev.tenure.core.value.StoredConstant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The part of a {@link SchemaDescriptor} that describes the identity of stored values. Classes are
 * given by their stored names.
 *
 * @param constants those of the running version
 * @param formerConstants those of earlier versions that it lacks. Values may still be stored
 * @param sharingByClass from the last version whose fields or follow-ups could hold each class
 * @param classesWithLostIdentity the classes of which one object can be stored as copies, since a
 *     version stored it without an id, or it was a constant that changed
 */
record StoredIdentities(
    List<StoredConstant> constants,
    List<StoredConstant> formerConstants,
    Map<String, Sharing> sharingByClass,
    Set<String> classesWithLostIdentity) {
  static final StoredIdentities EMPTY = of(List.of(), Map.of());

  static StoredIdentities of(List<StoredConstant> constants, Map<String, Sharing> sharingByClass) {
    return new StoredIdentities(constants, List.of(), sharingByClass, Set.of());
  }

  /** Reads the end of a descriptor of format 2 or later. */
  static StoredIdentities readFrom(ByteReader reader, int formatVersion) {
    List<StoredConstant> constants =
        reader.hasRemaining() ? readConstants(reader, formatVersion) : List.of();
    if (formatVersion == 2) {
      return of(constants, Map.of());
    }
    List<StoredConstant> formerConstants = readConstants(reader, formatVersion);
    Map<String, Sharing> sharingByClass = new HashMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      sharingByClass.put(reader.readString(), reader.readEnum(Sharing.values()));
    }
    return new StoredIdentities(
        constants,
        formerConstants,
        sharingByClass,
        formatVersion == 3 ? Set.of() : Set.copyOf(reader.readList(ByteReader::readString)));
  }

  private static List<StoredConstant> readConstants(ByteReader reader, int formatVersion) {
    return reader.readList(
        input -> StoredConstant.readFrom(input, /* hasEncodingHash= */ formatVersion >= 4));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeList(constants, StoredConstant::writeTo)
        .writeList(formerConstants, StoredConstant::writeTo)
        .writeList(
            new TreeMap<>(sharingByClass).entrySet(),
            (entry, output) -> output.writeString(entry.getKey()).writeEnum(entry.getValue()))
        .writeList(
            new TreeSet<>(classesWithLostIdentity), (name, output) -> output.writeString(name));
  }

  /**
   * Completes these identities of an earlier format with those of the {@code running} application.
   *
   * @param unknownClasses the stored classes whose earlier versions the format does not describe
   */
  StoredIdentities completeFrom(StoredIdentities running, Collection<String> unknownClasses) {
    Set<String> runningPaths =
        running.constants.stream().map(StoredConstant::path).collect(Collectors.toSet());
    Stream<StoredConstant> undeclaredConstants =
        constants.stream().filter(constant -> !runningPaths.contains(constant.path()));
    Map<String, Sharing> mergedSharing = new HashMap<>(sharingByClass);
    running.sharingByClass.forEach((className, sharing) -> {
      // DeclarationStubs compare nothing.
      if (sharing != Sharing.COPIES || !isCompared(className)) {
        mergedSharing.put(className, sharing);
      }
    });
    Set<String> lostClasses = new HashSet<>(unknownClasses);
    running.sharingByClass.keySet().stream()
        .filter(className -> running.isCompared(className) && !wasStoredWithIds(className))
        .forEach(lostClasses::add);
    lostClasses.removeIf(className -> mergedSharing.get(className) == Sharing.REJECTED);
    return new StoredIdentities(
        Stream.concat(running.constants.stream(), undeclaredConstants).toList(),
        formerConstants,
        mergedSharing,
        lostClasses);
  }

  /** Format 3 classifies no array, and lists its constants if it is compared. */
  private boolean wasStoredWithIds(String className) {
    return className.endsWith("[]")
        ? constants.stream().anyMatch(constant -> constant.className().equals(className))
        : isCompared(className);
  }

  /** Returns the identities after a deployment of {@code next}, which loses {@code lostClasses}. */
  StoredIdentities evolveTo(StoredIdentities next, Set<String> lostClasses) {
    Set<StoredConstant> nextConstants = new HashSet<>(next.constants);
    Map<String, Sharing> mergedSharing = new HashMap<>(sharingByClass);
    mergedSharing.putAll(next.sharingByClass);
    Set<String> allLostClasses = new HashSet<>(classesWithLostIdentity);
    allLostClasses.addAll(lostClasses);
    return new StoredIdentities(
        next.constants,
        streamAllConstants().filter(constant -> !nextConstants.contains(constant)).toList(),
        mergedSharing,
        allLostClasses);
  }

  StoredIdentities withoutLostIdentity() {
    return new StoredIdentities(constants, formerConstants, sharingByClass, Set.of());
  }

  Stream<StoredConstant> streamAllConstants() {
    return Stream.concat(formerConstants.stream(), constants.stream());
  }

  /** Returns whether the application can compare stored instances of the class by identity. */
  boolean isCompared(String className) {
    return sharingByClass.getOrDefault(className, Sharing.COPIES).hasObjectId();
  }

  /** Returns the classes with lost identity that {@code running} can compare. */
  Set<String> listLostClassesOf(StoredIdentities running) {
    return classesWithLostIdentity.stream().filter(running::isCompared).collect(Collectors.toSet());
  }
}
