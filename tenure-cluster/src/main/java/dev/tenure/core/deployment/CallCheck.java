package dev.tenure.core.deployment;

import dev.tenure.core.execution.FormerCall;
import dev.tenure.core.schema.CallShape;
import dev.tenure.core.schema.StoredType;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares each earlier version of each method with the new version directly, since a client or a
 * timer can be several deployments old. A call that would change its meaning is rejected when it
 * arrives. The deployment is refused only if a pending follow-up event could be such a call.
 *
 * <p>A Java client sends a fingerprint of its types for the arguments and the result. Its call is
 * rejected if those types were never deployed. After parameters have changed their positions, a
 * client whose class files lack parameter names is rejected too.
 */
final class CallCheck {
  private final SchemaDescriptor next;
  private final TypeCompatibility types;
  private final ParameterOrderCheck orderCheck;
  private final Problems problems;

  CallCheck(
      SchemaDescriptor stored,
      SchemaDescriptor next,
      ParameterOrderCheck orderCheck,
      Problems problems) {
    this.orderCheck = orderCheck;
    this.next = next;
    this.types = new TypeCompatibility(stored, next);
    this.problems = problems;
  }

  /** Returns {@code call} with the support that the new version gives it. */
  StoredCall evolveCall(StoredCall call) {
    StoredCall successor = next.findSuccessor(call);
    String problem =
        successor == null
            ? "was removed, or its parameter classes changed. If it was renamed, annotate it with @StoredAs(\""
                + call.getStoredName()
                + "\")."
            : findArgumentProblem(call, successor);
    // The check of classes reports one that has no instances any more.
    if (problem != null
        && call.isFollowUpTarget()
        && call.support() != FormerCall.Support.NONE
        && next.isConcreteContext(call.className())) {
      problems.reportUnlessMethodDropped(
          call.className(),
          call.displayName(),
          problem + " Timers or follow-up events may be pending for it.",
          "To let them become dead letters");
    }
    if (successor == null) {
      return call.withSuccessor(FormerCall.Support.NONE, 0);
    } else if (problem != null) {
      return call.withSuccessor(FormerCall.Support.NONE, successor.methodId());
    }
    return call.withSuccessor(
        isResultReadable(call.shape().result(), successor.shape().result())
            ? FormerCall.Support.ALL
            : FormerCall.Support.FOLLOW_UPS,
        successor.methodId());
  }

  private @Nullable String findArgumentProblem(StoredCall call, StoredCall successor) {
    CallShape.Part sent = call.shape().arguments();
    CallShape.Part read = successor.shape().arguments();
    for (int index = 0; index < sent.types().size(); index++) {
      if (!types.isReadableAs(sent.types().get(index), read.types().get(index), false)) {
        return "changed a parameter from "
            + sent.types().get(index)
            + " to "
            + read.types().get(index)
            + ".";
      }
    }
    String orderProblem = orderCheck.findOrderProblem(call, successor);
    if (orderProblem != null) {
      return orderProblem;
    }
    for (var entry : sent.membersByClass().entrySet()) {
      Map<String, StoredType> members = read.membersByClass().get(entry.getKey());
      if (members != null
          && !areArgumentMembersReadable(
              entry.getValue(), members, read.keyClasses().contains(entry.getKey()))) {
        return "takes a " + entry.getKey() + ", whose fields changed.";
      }
    }
    return null;
  }

  /** A removed member beside an added one may be a rename, and beside any it may merge keys. */
  private boolean areArgumentMembersReadable(
      Map<String, StoredType> sent, Map<String, StoredType> read, boolean isKey) {
    boolean hasRemoval = !read.keySet().containsAll(sent.keySet());
    boolean hasAddition = !sent.keySet().containsAll(read.keySet());
    return !(hasRemoval && (hasAddition || isKey))
        && read.entrySet().stream()
            .allMatch(member ->
                types.isReadableAs(
                    sent.getOrDefault(member.getKey(), member.getValue()),
                    member.getValue(),
                    isKey));
  }

  private boolean isResultReadable(CallShape.Part read, CallShape.Part sent) {
    StoredType readType = read.types().getFirst();
    return readType.name().equals(Void.class.getName())
        || (isConvertible(readType, sent.types().getFirst())
            && read.membersByClass().entrySet().stream()
                .allMatch(entry ->
                    areResultMembersReadable(
                        entry.getValue(),
                        sent.membersByClass().getOrDefault(entry.getKey(), entry.getValue()),
                        read.keyClasses().contains(entry.getKey()))));
  }

  private boolean areResultMembersReadable(
      Map<String, StoredType> read, Map<String, StoredType> sent, boolean isKey) {
    return (!isKey || read.size() == sent.size())
        && read.entrySet().stream()
            .allMatch(member -> {
              StoredType sentType = sent.get(member.getKey());
              return sentType != null && isConvertible(member.getValue(), sentType);
            });
  }

  /** A client that reads a widened type fails on a value that is out of range, and on no other. */
  private boolean isConvertible(StoredType read, StoredType sent) {
    return types.isReadableAs(sent, read, false) || types.isReadableAs(read, sent, false);
  }
}
