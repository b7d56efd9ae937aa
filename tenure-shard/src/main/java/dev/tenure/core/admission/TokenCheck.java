package dev.tenure.core.admission;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import dev.tenure.core.event.EventOutcome;
import dev.tenure.core.execution.Permissions;
import dev.tenure.core.listing.ScanRequest;
import dev.tenure.core.partition.PartitionReader;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.Request;
import dev.tenure.core.schema.CallerStamp;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.topic.TopicRequest;
import dev.tenure.core.unit.SystemContexts;
import org.jspecify.annotations.Nullable;

/**
 * Checks a client's token against a shard's copy of the stored callers. The transport has proved
 * that the client holds the token, and has put its {@link Caller} in the client's address.
 */
public final class TokenCheck {
  private static final byte[] SHARED_KEY = Caller.createUnitKey(Caller.SHARED.toString());
  private static final String ADMIN_DESCRIPTOR = Caller.ADMIN.toString();

  private TokenCheck() {}

  /** Returns {@code request} with its client's {@link CallerStamp}, if it can run code. */
  public static Request stampRequest(Address client, Request request) {
    String descriptor = Caller.findDescriptor(client);
    if (descriptor == null && CallerStamp.isStamped(request.payload())) {
      // The client's own stamp ends up behind the true one, where it is malformed.
      descriptor = Caller.SHARED.toString();
    }
    return descriptor == null || ScanRequest.isScan(request.payload())
        ? request
        : request.withPayload(CallerStamp.stampPayload(request.payload(), descriptor));
  }

  /** Returns the refusal of any request of {@code client} if its token is revoked, else null. */
  public static @Nullable Refusal findRevocation(Address client, UnitStore store) {
    String descriptor = Caller.findDescriptor(client);
    boolean isValid =
        descriptor == null
            ? !isSharedTokenRevoked(store)
            : descriptor.equals(ADMIN_DESCRIPTOR)
                || isStored(Caller.createUnitKey(descriptor), store);
    return isValid
        ? null
        : RefusalCause.FORBIDDEN.createRefusal(
            "forbidden: the token " + Caller.ofClient(client).getTokenName() + " is revoked");
  }

  /** Returns why {@code client} may not send the {@link TopicRequest} {@code payload}, or null. */
  public static @Nullable String findSubscriberProblem(
      Address client, byte[] payload, UnitStore store) {
    Refusal revocation = findRevocation(client, store);
    return revocation != null
        ? revocation.reason()
        : Permissions.findSubscriberProblem(
            Caller.ofClient(client), isAdministration(payload, store));
  }

  /** A subscriber starts with a creation, which changes nothing if the subscription exists. */
  private static boolean isAdministration(byte[] payload, UnitStore store) {
    try {
      return switch (TopicRequest.readFrom(new ByteReader(payload))) {
        case TopicRequest.ListBacklogs _, TopicRequest.Poll _, TopicRequest.Acknowledge _ -> false;
        case TopicRequest.Create create ->
            create.maxBacklogMib() != 0
                || !PartitionReader.hasSubscription(store, create.subscription());
        default -> true;
      };
    } catch (MalformedDataException | IllegalArgumentException _) {
      return true;
    }
  }

  /**
   * Returns what a copy is told about {@code outcome}, which may be that of another token's call.
   *
   * <p>A call whose token lacks a role cannot have run, so it is refused. To a look-up, or to a
   * token that was revoked after its call, a refusal would deny an effect. They learn only that the
   * outcome is not available.
   */
  static EventOutcome filterOutcome(PendingRequest.Copy copy, EventOutcome outcome) {
    if (outcome.status() != Reply.Status.COMMITTED && outcome.status() != Reply.Status.REJECTED) {
      return outcome;
    }
    Refusal refusal =
        outcome.requiredRoles().isEmpty()
            ? null
            : Permissions.findRoleRefusal(
                Caller.ofClient(copy.client()),
                outcome.requiredRoles(),
                "the outcome of this request");
    if (copy.isRevoked() || (refusal != null && copy.isLookUp())) {
      return EventOutcome.ofStatus(Reply.Status.EXPIRED);
    }
    return refusal == null ? outcome : EventOutcome.createRefusal(refusal);
  }

  public static boolean isSharedTokenRevoked(UnitStore store) {
    return isStored(SHARED_KEY, store);
  }

  private static boolean isStored(byte[] key, UnitStore store) {
    return store.getValue(SystemContexts.TOKENS, key) != null;
  }
}
