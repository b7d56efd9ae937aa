package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every version of the classes that backlogs and pending follow-up events may hold. No migration
 * reaches those values, so each version is compared with the new one directly.
 *
 * @param argumentLayouts the subtypes in arguments, which the shape of a {@link StoredCall} omits
 */
record QueuedValues(List<ValueLayout> messageLayouts, List<ValueLayout> argumentLayouts) {
  static final QueuedValues EMPTY = new QueuedValues(List.of(), List.of());

  /** One name confirms all classes, since the operator empties backlogs and not classes. */
  private static final String MESSAGES_NAME = "messages";

  static QueuedValues readFrom(ByteReader reader) {
    return new QueuedValues(
        reader.readList(ValueLayout::readFrom), reader.readList(ValueLayout::readFrom));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeList(messageLayouts, ValueLayout::writeTo)
        .writeList(argumentLayouts, ValueLayout::writeTo);
  }

  /** Returns these layouts of the running version, for a cluster that recorded no earlier ones. */
  QueuedValues withUnknownHistory() {
    return new QueuedValues(
        messageLayouts.stream().flatMap(ValueLayout::listPossiblePredecessors).toList(),
        argumentLayouts.stream().flatMap(ValueLayout::listPossiblePredecessors).toList());
  }

  /**
   * Reports the layouts that the next version would misread, and returns the others with those of
   * {@code next}.
   *
   * @param nextLayouts returns the next version's layout of the class with a stored name
   */
  QueuedValues evolveTo(
      QueuedValues next,
      Function<String, @Nullable ValueLayout> nextLayouts,
      TypeCompatibility types,
      Problems problems) {
    return new QueuedValues(
        mergeLayouts(
            messageLayouts,
            layout -> checkMessage(layout, nextLayouts.apply(layout.storedName()), types, problems),
            next.messageLayouts),
        mergeLayouts(
            argumentLayouts,
            layout -> checkArgument(layout, nextLayouts.apply(layout.storedName()), problems),
            next.argumentLayouts));
  }

  private static List<ValueLayout> mergeLayouts(
      List<ValueLayout> stored, Predicate<ValueLayout> isReadable, List<ValueLayout> next) {
    return Stream.concat(stored.stream().filter(isReadable), next.stream()).distinct().toList();
  }

  private static boolean checkMessage(
      ValueLayout stored,
      @Nullable ValueLayout successor,
      TypeCompatibility types,
      Problems problems) {
    if (stored.kind() == ValueLayout.Kind.ASSUMED_STRUCT
        && successor != null
        && !successor.isEnum()
        && !stored.listMembersMissingFrom(successor).isEmpty()
        && !problems.isDropped(MESSAGES_NAME, MESSAGES_NAME)) {
      return checkRemovedFields(stored, successor, "messages", problems);
    }
    String problem = findMessageProblem(stored, successor, types);
    if (problem != null) {
      problems.reportUnlessDropped(
          MESSAGES_NAME,
          MESSAGES_NAME,
          "in a backlog would be misread or unreadable, since " + problem + ".",
          "If the subscribers have acknowledged all such messages");
    }
    return problem == null;
  }

  private static @Nullable String findMessageProblem(
      ValueLayout stored, @Nullable ValueLayout successor, TypeCompatibility types) {
    if (successor == null) {
      return stored.displayName() + " was removed, renamed without @StoredAs, or is not used";
    } else if (stored.isEnum() != successor.isEnum()) {
      return stored.displayName() + " is an enum in only one of the versions";
    }
    for (ValueLayout.Member member : stored.members()) {
      ValueLayout.Member next = successor.findMember(member.storedName());
      if (next == null && stored.isEnum()) {
        return member.displayName() + " was removed";
      } else if (next == null && !successor.listMembersMissingFrom(stored).isEmpty()) {
        return member.displayName() + " was removed, and " + describeAdditions(stored, successor);
      } else if (next != null && !types.isReadableAs(member.type(), next.type(), false)) {
        return next.displayName() + " changed from " + member.type() + " to " + next.type();
      }
    }
    return null;
  }

  /** The {@link CompatibilityCheck} covers the classes and the types of their members. */
  private static boolean checkArgument(
      ValueLayout stored, @Nullable ValueLayout successor, Problems problems) {
    return successor == null
        || checkRemovedFields(stored, successor, "timers or follow-up events", problems);
  }

  /** Reports each field that {@code successor} may have replaced in the pending {@code holders}. */
  private static boolean checkRemovedFields(
      ValueLayout stored, ValueLayout successor, String holders, Problems problems) {
    if (successor.listMembersMissingFrom(stored).isEmpty()) {
      return true;
    }
    boolean isAssumed = stored.kind() == ValueLayout.Kind.ASSUMED_STRUCT;
    String problem =
        isAssumed
            ? "was removed. The versions of %s before the upgrade are not recorded, so a field that one of them lacked may have replaced it, and would be empty in pending %s."
                .formatted(stored.displayName(), holders)
            : "was removed, but %s may be pending in which %s."
                .formatted(holders, describeAdditions(stored, successor));
    String condition =
        isAssumed
            ? "If no field has replaced it, or none of them is pending"
            : "If none of them is pending";
    List<ValueLayout.Member> removed = stored.listMembersMissingFrom(successor);
    removed.forEach(member ->
        problems.reportUnlessDropped(
            stored.storedName(), member.displayName(), problem, condition));
    return removed.isEmpty();
  }

  private static String describeAdditions(ValueLayout stored, ValueLayout successor) {
    return successor.listMembersMissingFrom(stored).stream()
        .map(ValueLayout.Member::displayName)
        .collect(Collectors.joining(", ", "", " would be empty"));
  }
}
