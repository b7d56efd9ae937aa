package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.FormerCall;
import dev.tenure.core.schema.CallShape;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Fingerprints;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.value.StoredNames;
import java.util.List;

/**
 * One version of a method or constructor of one concrete context class, in a {@link
 * SchemaDescriptor}.
 *
 * @param className the stored name of the target's class, which may inherit the method
 * @param signature the stored name and parameter classes, which stay when the method moves
 * @param isFollowUpTarget whether a follow-up event or timer may be pending for it
 * @param support how far the running version supports it
 * @param successorId the id of the running version's method with that signature, or 0
 */
record StoredCall(
    String className,
    int methodId,
    long fingerprint,
    String signature,
    String displayName,
    List<String> parameterNames,
    CallShape shape,
    boolean isFollowUpTarget,
    FormerCall.Support support,
    int successorId) {
  /** What an invocation tells about the version that encoded it. */
  record Key(String className, int methodId, long fingerprint) {}

  static StoredCall of(ClassModel target, MethodModel method, boolean isFollowUpTarget) {
    return new StoredCall(
        StoredNames.getStoredName(target.getType()),
        method.getId(),
        method.getFingerprint(),
        method.getStoredSignature(),
        method.toString(),
        method.listParameterNames(),
        method.computeShape(),
        isFollowUpTarget,
        FormerCall.Support.ALL,
        method.getId());
  }

  static StoredCall readFrom(ByteReader reader) {
    return new StoredCall(
        reader.readString(),
        reader.readInt(),
        reader.readLong(),
        reader.readString(),
        reader.readString(),
        reader.readList(ByteReader::readString),
        CallShape.readFrom(reader),
        reader.readBoolean(),
        reader.readEnum(FormerCall.Support.values()),
        reader.readInt());
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(className).writeInt(methodId).writeLong(fingerprint).writeString(signature);
    writer
        .writeString(displayName)
        .writeList(parameterNames, (name, output) -> output.writeString(name));
    shape.writeTo(writer);
    writer.writeBoolean(isFollowUpTarget).writeEnum(support).writeInt(successorId);
  }

  Key getKey() {
    return new Key(className, methodId, fingerprint);
  }

  /** Returns the stored name of the method. */
  String getStoredName() {
    return signature.substring(0, signature.indexOf('('));
  }

  /**
   * Returns this call as the follow-up events that are stored without a fingerprint encode it. If
   * {@code hasUnknownSenders}, such events may be pending for any method.
   */
  StoredCall withoutFingerprint(boolean hasUnknownSenders) {
    return new StoredCall(
        className,
        methodId,
        Fingerprints.NONE,
        signature,
        displayName,
        parameterNames,
        shape,
        isFollowUpTarget || (hasUnknownSenders && !getStoredName().equals("new")),
        support,
        successorId);
  }

  /** Returns whether this call has no fingerprint, and runs the method with its own id. */
  boolean isFoundById() {
    return fingerprint == Fingerprints.NONE
        && support != FormerCall.Support.NONE
        && successorId == methodId;
  }

  StoredCall withSuccessor(FormerCall.Support nextSupport, int nextSuccessorId) {
    return new StoredCall(
        className,
        methodId,
        fingerprint,
        signature,
        displayName,
        parameterNames,
        shape,
        isFollowUpTarget,
        nextSupport,
        nextSuccessorId);
  }

  /**
   * Returns this call with the follow-up events that may be pending for the equal {@code previous}.
   */
  StoredCall mergeHistory(StoredCall previous) {
    return new StoredCall(
        className,
        methodId,
        fingerprint,
        signature,
        displayName,
        parameterNames,
        shape,
        isFollowUpTarget || previous.isFollowUpTarget,
        support,
        successorId);
  }

  FormerCall toFormerCall() {
    return new FormerCall(
        StoredNames.computeId(className), methodId, fingerprint, displayName, support, successorId);
  }
}
