package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.core.schema.CallAliases;
import dev.tenure.core.schema.CallFingerprint;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.KeyFingerprints;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A creation over HTTP matches the fingerprint that the same creation has in Java. */
class KeyedCreationTest {
  private static final UUID ID = new UUID(0, 10);
  private static final Schema SCHEMA = Schema.of(List.of(Order.class, Ticket.class));
  private static final ContextResolver NO_CONTEXTS =
      new ContextResolver() {
        @Override
        public Object resolveContext(ContextKey key, Class<?> declaredType) {
          throw new AssertionError(key);
        }

        @Override
        public ContextKey getContextKey(Object context) {
          throw new AssertionError(context);
        }
      };

  @Context
  public static class Order {
    @Id final String id;

    public Order(UUID id, Collection<String> items) {
      this.id = id + "-" + items.size();
    }
  }

  @Context
  public static class Ticket {
    @Id final String id;

    public Ticket(UUID order, String id) {
      this.id = order + id;
    }
  }

  @Test
  void creationWithoutAStringMatches() {
    KeyFingerprints http = convertJson("Order", "[\"" + ID + "\", [\"b\", \"a\"]]");

    assertThat(http.matchesCall(encodeInJava(Order.class, ID, List.of("b", "a")))).isTrue();
    assertThat(http.matchesCall(encodeInJava(Order.class, ID, Set.of("a", "b")))).isTrue();
    assertThat(http.matchesCall(encodeInJava(Order.class, ID, List.of("a", "b")))).isFalse();
  }

  @Test
  void creationWithALaterStringMatches() {
    KeyFingerprints http = convertJson("Ticket", "[\"" + ID + "\", \"é\"]");

    assertThat(encodeInJava(Ticket.class, ID, "é").matchesCall(http)).isTrue();
    assertThat(encodeInJava(Ticket.class, ID, "e").matchesCall(http)).isFalse();
  }

  private static KeyFingerprints convertJson(String className, String json) {
    byte[] payload =
        JsonArguments.convertBody(
                json.getBytes(UTF_8),
                arguments -> new JsonInvocations(SCHEMA).createCreation(className, arguments))
            .encode();
    return CallFingerprint.computeFingerprint(payload)
        .withAliasHashes(new CallAliases(SCHEMA).computeAliasHashes(payload));
  }

  /** It has no aliases, like one that version 8 has stored. */
  private static KeyFingerprints encodeInJava(Class<?> type, Object... arguments) {
    MethodModel constructor = SCHEMA.getClassModel(type).getConstructors().getFirst();
    return CallFingerprint.computeFingerprint(
        Invocation.ofCreation(constructor, arguments, NO_CONTEXTS).encode());
  }
}
