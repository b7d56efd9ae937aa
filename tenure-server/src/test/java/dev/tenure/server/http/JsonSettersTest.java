package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which setters build an object from JSON. */
class JsonSettersTest {
  public static class Named {
    protected String name;
  }

  public static class Form extends Named {
    long amount;
    boolean isGiven;
    List<String> tags;
    int level;
    int code;

    public void setName(String newName) {
      require(!"".equals(newName), "name");
      name = newName;
    }

    public void setAmount(Long newAmount) {
      require(newAmount >= 0, "amount");
      amount = newAmount;
    }

    public void setGiven(boolean given) {
      require(!given, "given");
    }

    public void setTags(Collection<String> newTags) {
      require(newTags == null, "tags");
    }

    void setLevel(int newLevel) {
      require(newLevel >= 0, "level");
      level = newLevel;
    }

    public void setCode(String text) {
      code = text.length();
    }

    private static void require(boolean isValid, String member) {
      if (!isValid) {
        throw new IllegalArgumentException("invalid " + member);
      }
    }
  }

  public static class Line {
    private int quantity;
    @JsonIgnore private long totalCents;

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    private String status = "OPEN";

    private String note = "omitted members are null";

    public void setQuantity(int newQuantity) {
      quantity = newQuantity;
      totalCents = 250L * newQuantity;
    }

    public void setTotalCents(long cents) {
      totalCents = cents;
    }

    public void setStatus(String newStatus) {
      status = newStatus;
    }

    public void setNote(String newNote) {
      note = newNote;
    }

    @Override
    public String toString() {
      return quantity + " " + totalCents + " " + status + " " + note;
    }
  }

  @Context
  public static class Desk {
    @Id private final String id = "d";

    public String submitForm(Form form) {
      return id;
    }

    public void addLine(Line line) {}
  }

  private static final ContextResolver NO_CONTEXTS =
      new ContextResolver() {
        @Override
        public Object resolveContext(ContextKey key, Class<?> declaredType) {
          throw new AssertionError("unexpected context " + key);
        }

        @Override
        public ContextKey getContextKey(Object context) {
          throw new AssertionError("unexpected context " + context);
        }
      };

  private final Schema schema = Schema.of(List.of(Desk.class, Form.class, Named.class, Line.class));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"name": ""}      | invalid name
          {"amount": -500}  | invalid amount
          {"isGiven": true} | invalid given
          {"tags": []}      | invalid tags
          {"level": -1}     | invalid level
          {"code": 7}       | another value than the input
          """)
  void noMemberBypassesItsSetter(String json, String expectedMessage) {
    assertThatThrownBy(() -> convertArgument("submitForm", json))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void validMembersPassThroughTheirSetters() {
    assertThat(convertArgument("submitForm", "{\"name\": \"Ann\", \"amount\": 5, \"level\": 2}"))
        .extracting("name", "amount", "level")
        .containsExactly("Ann", 5L, 2);
  }

  @Test
  void hiddenFieldsKeepWhatTheClassGivesThem() {
    assertThat(convertArgument("addLine", "{\"quantity\": 4, \"status\": \"PAID\"}"))
        .hasToString("4 1000 OPEN null");
  }

  private Object convertArgument(String methodName, String json) {
    Invocation call = JsonInvocations.parseCall(schema, "Desk/d", methodName, "[" + json + "]");
    return schema.findMethod(call.methodId()).decodeArguments(call.arguments(), NO_CONTEXTS)[0];
  }
}
