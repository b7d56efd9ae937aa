package dev.tenure.server.cli;

import dev.tenure.core.node.TokenRegistry;
import dev.tenure.core.request.Caller;
import dev.tenure.server.topology.AdminSession;
import dev.tenure.server.topology.Deployments;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure tokens}. */
@Command(name = "tokens", description = "Lists, creates, rotates or revokes named tokens.")
final class TokensCommand {
  @Command(name = "list", description = "Lists the valid tokens of clients, without their secrets.")
  void listTokens(@Mixin ClusterOption cluster) throws IOException {
    TextTable table = new TextTable("TOKEN", "ROLES", "ACCESS");
    try (AdminSession session = cluster.openAdminSession()) {
      for (Caller caller : listValidCallers(session)) {
        table.addRow(
            caller.getTokenName(),
            caller.roles().isEmpty() ? "-" : String.join(",", caller.roles()),
            caller.isReadOnly() ? "read-only" : "read-write");
      }
    }
    System.out.print(table);
  }

  @Command(name = "create", description = "Creates a token, and prints it. It is not stored.")
  void createToken(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME", description = "The caller's name, such as portal.")
          String name,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              split = ",",
              description = "A role of @RolesAllowed, or 'subscriber'. May be repeated.")
          @Nullable List<String> roles,
      @Option(names = "--read-only", description = "Refuse its events that write.")
          boolean isReadOnly)
      throws IOException {
    Caller caller = createCaller(name, roles == null ? List.of() : roles, isReadOnly);
    try (AdminSession session = cluster.openAdminSession()) {
      if (listValidCallers(session).stream().anyMatch(other -> other.name().equals(name))) {
        throw new IllegalArgumentException(
            "the token " + name + " exists; 'tenure tokens rotate' creates another with its name");
      }
      issueToken(cluster, session, caller);
    }
  }

  @Command(
      name = "rotate",
      description = "Creates a further token with the same name and rights, and prints it.")
  void rotateToken(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "NAME", description = "The caller's name.") String name)
      throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      List<Caller> previous = selectCallers(session, name);
      Caller first = previous.getFirst();
      issueToken(cluster, session, createCaller(first.name(), first.roles(), first.isReadOnly()));
      for (Caller caller : previous) {
        System.err.println(
            "Once no client uses the old token, run: tenure tokens revoke "
                + caller.getTokenName());
      }
    }
  }

  @Command(name = "revoke", description = "Makes tokens invalid, also on open connections.")
  void revokeTokens(
      @Mixin ClusterOption cluster,
      @Parameters(
              paramLabel = "TOKEN",
              description =
                  "NAME.ID for one token, NAME for all with that name, or 'client' for client.token.")
          String name)
      throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      List<Caller> callers = selectCallers(session, name);
      List<Integer> missingShards =
          Deployments.awaitResult(Deployments.openTokenRegistry(session).revokeCallers(callers));
      if (!missingShards.isEmpty()) {
        throw new IOException(
            "%s is revoked on all shards but %s, which did not answer; they get the revocation from the others once they do"
                .formatted(name, missingShards));
      }
      callers.forEach(caller -> System.out.println("Revoked " + caller.getTokenName() + "."));
    }
  }

  @Command(name = "reinstate-client", description = "Makes a revoked client.token valid again.")
  void reinstateSharedToken(@Mixin ClusterOption cluster) throws IOException {
    try (AdminSession session = cluster.openAdminSession()) {
      editCallers(session, List.of(), List.of(Caller.SHARED));
    }
    System.out.println("client.token is valid.");
  }

  private static Caller createCaller(String name, List<String> roles, boolean isReadOnly) {
    return Caller.createNamed(name, new SecureRandom().nextInt(), roles, isReadOnly);
  }

  private static void issueToken(ClusterOption cluster, AdminSession session, Caller caller)
      throws IOException {
    editCallers(session, List.of(caller), List.of());
    System.out.println(cluster.readDescriptor().loadCredentials(Role.ADMIN).createToken(caller));
  }

  private static List<Caller> selectCallers(AdminSession session, String name) throws IOException {
    List<Caller> callers =
        listValidCallers(session).stream()
            .filter(caller -> caller.name().equals(name) || caller.getTokenName().equals(name))
            .toList();
    if (callers.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no valid token " + name + "; see 'tenure tokens list'");
    }
    return callers;
  }

  private static List<Caller> listValidCallers(AdminSession session) throws IOException {
    TokenRegistry.Listing listing =
        Deployments.awaitResult(Deployments.openTokenRegistry(session).listValidCallers());
    if (!listing.unavailableShards().isEmpty()) {
      System.err.println(
          "Shards " + listing.unavailableShards() + " did not answer, and may admit other tokens.");
    }
    return listing.validCallers();
  }

  private static void editCallers(AdminSession session, List<Caller> added, List<Caller> removed)
      throws IOException {
    var _ =
        Deployments.awaitResult(Deployments.openTokenRegistry(session).editCallers(added, removed));
  }
}
