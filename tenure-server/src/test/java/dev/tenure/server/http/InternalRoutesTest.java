package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.schema.AccessRule;
import dev.tenure.core.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;

class InternalRoutesTest {
  @Context
  public static class Account {
    @Id private final String id;

    public Account(String id) {
      this.id = id;
    }

    public Account(String id, long secretBalance) {
      this.id = id + secretBalance;
    }

    public String getId() {
      return id;
    }
  }

  @Test
  void internalConstructorIsNotDescribed() {
    Schema schema =
        Schema.of(
            List.of(Account.class),
            (_, member) ->
                new AccessRule(
                    member != null && member.getParameterCount() == 2, RequiredRoles.NONE));

    assertThat(new JsonInvocations(schema).describeClasses().get(Account.class.getName()))
        .hasSize(2)
        .noneMatch(declaration -> declaration.contains("long"));
    assertThat(OpenApiDocument.describeApplication(schema).toString())
        .contains("/v1/contexts/Account")
        .doesNotContain("Account(String,long)");
  }
}
