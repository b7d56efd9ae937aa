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
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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

  public static class Booking {
    LocalDate day;
    List<String> tags;
    Set<String> rooms;
    int count;
    long seats;
    Instant created;
    Optional<String> note;
    List<Integer> floors;
    BigDecimal price;

    public void setFloors(Set<Integer> values) {
      floors = List.copyOf(values);
    }

    public void setPrice(double value) {
      price = BigDecimal.valueOf(value);
    }

    public void setNote(String text) {
      note = Optional.of(text);
    }

    public void setDay(String text) {
      day = LocalDate.parse(text);
      Form.require(day.getYear() > 2000, "day");
    }

    public void setTags(String... values) {
      tags = List.of(values);
    }

    public void setRooms(List<String> values) {
      rooms = Set.copyOf(values);
    }

    public void setCount(long value) {
      Form.require(value >= 0, "count");
      count = Math.toIntExact(value);
    }

    public void setSeats(int value) {
      seats = value;
    }

    public void setCreated(long epochMs) {
      created = Instant.ofEpochMilli(epochMs);
    }

    @Override
    public String toString() {
      return day + " " + tags + " " + rooms + " " + count + " " + seats + " " + note;
    }
  }

  @Context
  public static class Desk {
    @Id private final String id = "d";

    public String submitForm(Form form) {
      return id;
    }

    public void addLine(Line line) {}

    public void addBooking(Booking booking) {}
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

  private final Schema schema =
      Schema.of(List.of(Desk.class, Form.class, Named.class, Line.class, Booking.class));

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

  @Test
  void validMembersPassThroughConvertingSetters() {
    String json =
        """
        {"day": "2027-01-10", "tags": ["a"], "rooms": ["b"], "count": 3, "seats": 4, "note": "c"}\
        """;

    assertThat(convertArgument("addBooking", json))
        .hasToString("2027-01-10 [a] [b] 3 4 Optional[c]");
    assertThat(convertArgument("addBooking", "{}")).extracting("day").isNull();
    assertThat(convertArgument("addBooking", "{\"floors\": [3, 1], \"price\": 10}"))
        .extracting("floors", "price")
        .containsExactly(List.of(3, 1), new BigDecimal("10.0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"day": "1999-01-01"}               | invalid day
          {"floors": [3, 3, 1]}               | repeats an element
          {"price": 0.12345678901234567891}   | a setter whose parameter has the type BigDecimal
          {"count": -1}                       | invalid count
          {"seats": 4294967297}               | a setter whose parameter has the type long
          {"created": "2027-01-10T00:00:00Z"} | a setter whose parameter has the type Instant
          """)
  void noMemberBypassesItsConvertingSetter(String json, String expectedMessage) {
    assertThatThrownBy(() -> convertArgument("addBooking", json))
        .hasMessageContaining(expectedMessage);
  }

  private Object convertArgument(String methodName, String json) {
    Invocation call = JsonInvocations.parseCall(schema, "Desk/d", methodName, "[" + json + "]");
    return schema.findMethod(call.methodId()).decodeArguments(call.arguments(), NO_CONTEXTS)[0];
  }
}
