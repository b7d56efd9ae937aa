package dev.tenure.transport;

import dev.tenure.core.environment.Channel;
import java.util.List;
import java.util.Locale;

/** What an authenticated party may do. The order of the constants is part of the wire format. */
public enum Role {
  /** Runs events. */
  CLIENT,
  /** Runs events and administers the cluster, which includes deploying code. */
  ADMIN,
  /** Is a member of the cluster, and is trusted completely. */
  NODE;

  public boolean maySendOn(Channel channel) {
    return switch (channel) {
      case ROUTING, CLIENT, CLIENT_RELAY -> true;
      case ADMIN -> this != CLIENT;
      default -> this == NODE;
    };
  }

  /** Returns the name of this role's secret in a credentials directory. */
  public String getTokenFileName() {
    return name().toLowerCase(Locale.ROOT) + ".token";
  }

  /** Returns the roles whose tokens a party with this role holds. A node verifies all others. */
  List<Role> getHeldTokens() {
    return this == NODE ? List.of(values()) : List.of(this);
  }
}
