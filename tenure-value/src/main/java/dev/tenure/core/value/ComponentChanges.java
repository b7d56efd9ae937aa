package dev.tenure.core.value;

import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reverts what one run of a record's constructor changes. It compares encodings, since an
 * application's {@code equals} can ignore fields, and that of a set or map ignores the order.
 */
final class ComponentChanges {
  /** Stands for the encoding of an object that is not a value. */
  private static final byte[] NOT_ENCODABLE = {};

  private final @Nullable Object[] arguments;
  private final StructMembers members;
  private final ContextResolver resolver;
  private final ValueSnapshot snapshot;

  /** Takes a snapshot of {@code arguments}, which the constructor has yet to receive. */
  ComponentChanges(@Nullable Object[] arguments, StructMembers members, ContextResolver resolver) {
    this.arguments = arguments;
    this.members = members;
    this.resolver = resolver;
    this.snapshot = ValueSnapshot.of(arguments);
  }

  /**
   * Restores the content of the arguments, and puts each one whose index {@code isPresent} back
   * into {@code components}, the constructor's output, if its encoding differs. An equal copy
   * stays.
   *
   * @return the encodings that the constructor gave the reverted components, by member id
   */
  SortedMap<Integer, byte[]> revertChanges(@Nullable Object[] components, IntPredicate isPresent) {
    boolean isModifiedInPlace = snapshot.isModified();
    SortedMap<Integer, byte[]> changes = new TreeMap<>();
    List<StructMembers.Member> memberList = members.listMembers();
    for (StructMembers.Member member : memberList) {
      int index = member.index();
      if (isPresent.test(index)
          && (isModifiedInPlace
              || !ValueSnapshot.isSameValue(components[index], arguments[index]))) {
        changes.put(member.id(), encodeComponent(member, components));
      }
    }
    if (isModifiedInPlace) {
      snapshot.restoreContent();
    }
    for (StructMembers.Member member : memberList) {
      byte[] encoding = changes.isEmpty() ? null : changes.get(member.id());
      if (encoding == null) {
        continue;
      }
      if (encoding.length > 0 && Arrays.equals(encoding, encodeComponent(member, arguments))) {
        changes.remove(member.id());
      } else {
        components[member.index()] = arguments[member.index()];
      }
    }
    return changes;
  }

  private byte[] encodeComponent(StructMembers.Member member, @Nullable Object[] values) {
    try {
      return CanonicalValues.canonicalizeOrdered(
          member.codec().encode(values[member.index()], new CopyResolver(resolver)));
    } catch (InvalidValueException unused) {
      return NOT_ENCODABLE;
    }
  }
}
