package dev.tenure.core.admission;

import dev.tenure.core.environment.Address;
import dev.tenure.core.listing.ScanRequest;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.request.Caller;
import dev.tenure.core.request.Request;
import dev.tenure.core.schema.CallerStamp;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.SystemContexts;
import java.util.List;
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
            ? !isStored(SHARED_KEY, store)
            : descriptor.equals(ADMIN_DESCRIPTOR)
                || isStored(Caller.createUnitKey(descriptor), store);
    return isValid
        ? null
        : RefusalCause.FORBIDDEN.createRefusal(
            "forbidden: the token " + Caller.ofClient(client).getTokenName() + " is revoked");
  }

  /** Returns why {@code client} may not use subscriptions, or null if it may. */
  public static @Nullable String findSubscriberProblem(Address client, UnitStore store) {
    Refusal revocation = findRevocation(client, store);
    if (revocation != null) {
      return revocation.reason();
    }
    Caller caller = Caller.ofClient(client);
    return caller.equals(Caller.SHARED) || caller.hasAnyRole(List.of(Caller.SUBSCRIBER_ROLE))
        ? null
        : "forbidden: subscriptions require the role %s, which the token %s lacks"
            .formatted(Caller.SUBSCRIBER_ROLE, caller.getTokenName());
  }

  private static boolean isStored(byte[] key, UnitStore store) {
    return store.getValue(SystemContexts.TOKENS, key) != null;
  }
}
