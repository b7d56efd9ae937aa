package dev.tenure.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.JsonView;
import dev.tenure.Context;
import dev.tenure.core.value.TreeMembers;
import java.io.IOException;
import java.io.InputStream;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JacksonAnnotationsTest {
  interface Confidential {
    @JsonIgnore
    String getSSN();
  }

  @JsonIgnoreProperties(value = "created", allowGetters = true)
  static class Entity {
    long created;

    @JsonIgnore(false)
    int version;
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Person extends Entity implements Confidential {
    final String fullName;
    String ssn;

    @JsonCreator
    Person(@JsonProperty("full_name") String fullName) {
      this.fullName = fullName;
    }

    @Override
    public String getSSN() {
      return ssn;
    }

    @JsonIgnore
    boolean isAnonymous() {
      return fullName == null;
    }
  }

  static final class Customer {
    @JsonIgnore long id;

    @JsonProperty("id")
    String publicId;
  }

  @JsonIgnoreProperties("pin")
  static final class Login {
    private String name;
    public String city;
    private String passwordHash;
    private String salt;
    private String encodedPin;

    public String getName() {
      return name;
    }

    @JsonIgnore
    public String getPassword() {
      return name + city + passwordHash + readSalt();
    }

    public void setPassword(String password) {
      passwordHash = password;
    }

    public String getPin() {
      return encodedPin;
    }

    private String readSalt() {
      return salt;
    }
  }

  static final class Secrets {
    private String password;
    @JsonIgnore private long serial;
    @JsonIgnore private String card;

    @JsonIgnore
    public String getPassword() {
      return password;
    }

    @JsonProperty
    public void setPassword(String password) {
      this.password = password;
    }

    @JsonProperty
    public long getSerial() {
      return serial;
    }

    @JsonProperty
    public String getCard() {
      return card.substring(12);
    }
  }

  static final class FullName {
    private String first;
    private boolean isActive;

    FullName(String first) {
      this.first = first;
    }

    public String getFirst() {
      return first;
    }

    public boolean isActive() {
      return isActive;
    }

    @JsonIgnore
    public String getDisplayName() {
      return first + isActive;
    }

    public void setDisplayName(String name) {
      first = name;
      isActive = true;
    }
  }

  static final class Money {
    private long amountCents;
    private int scale;
    private String passwordHash;

    public long getAmount() {
      return amountCents;
    }

    public boolean isProtected() {
      return passwordHash != null;
    }

    @JsonIgnore
    public boolean isZero() {
      return amountCents == 0 && scale == 0;
    }

    @JsonIgnore
    public String getText() {
      return amountCents + " cents";
    }

    @JsonIgnore
    public String getPassword() {
      return passwordHash;
    }
  }

  static final class Ambiguous {
    private long cents;

    public double getAmount() {
      return cents / 100.0;
    }

    @JsonIgnore
    public String getText() {
      return cents + " cents";
    }
  }

  @JsonIgnoreProperties({"passwordHash", "admin", "active", "open"})
  static final class User {
    @JsonProperty("password_hash")
    String passwordHash;

    private boolean isAdmin;
    boolean isOwner;
    public boolean isOpen;

    @JsonProperty("isActive")
    private boolean isActive;

    public boolean isAdmin() {
      return isAdmin;
    }

    public boolean isActive() {
      return isActive;
    }

    @JsonIgnore
    public void setOwner(boolean owner) {
      isOwner = owner;
    }
  }

  static final class Invoice {
    private Boolean isPaid;

    public Boolean getIsPaid() {
      return isPaid;
    }

    public void setIsPaid(Boolean isPaid) {
      this.isPaid = isPaid;
    }

    @JsonIgnore
    public boolean getPaid() {
      return Boolean.TRUE.equals(isPaid);
    }
  }

  record Contract(boolean isActive) {
    @JsonIgnore
    public boolean getActive() {
      return isActive;
    }
  }

  @Context
  static class Account {
    @JsonView(Object.class)
    long balance;
  }

  record Viewed(@JsonView(Object.class) String salary) {}

  record Nested(@JsonIgnoreProperties("ssn") Person person) {}

  record Clashing(@JsonProperty("second") int first, int second) {}

  record Computed(int first) {
    @JsonProperty
    int getTwice() {
      return 2 * first;
    }
  }

  record Wrapped(@JsonValue String text) {}

  enum Status {
    @JsonProperty("open")
    OPEN
  }

  @JacksonAnnotationsInside
  @JsonIgnore
  @Retention(RetentionPolicy.RUNTIME)
  @interface Hidden {}

  @Test
  void appliesAnnotationsOfSupertypesAccessorsAndParameters() {
    TreeMembers members = JacksonAnnotations.getMembers(Person.class);
    assertThat(members.inputNames().values()).containsExactly("version", "full_name");
    assertThat(members.outputNames().values())
        .containsExactlyInAnyOrder("created", "version", "full_name");
  }

  @Test
  void ignoredFieldLeavesItsNameToARenamedOne() {
    TreeMembers members = JacksonAnnotations.getMembers(Customer.class);

    assertThat(members.inputNames()).isEqualTo(Map.of("publicId", "id"));
    assertThat(members.outputNames()).isEqualTo(Map.of("publicId", "id"));
  }

  @Test
  void ignoredAccessorHidesTheFieldsThatOnlyItExposes() {
    TreeMembers members = JacksonAnnotations.getMembers(Login.class);

    assertThat(members.outputNames().values()).containsExactlyInAnyOrder("name", "city");
    assertThat(members.inputNames().values())
        .containsExactlyInAnyOrder("name", "city", "passwordHash", "salt", "encodedPin");
  }

  @Test
  void ignoredComputedAccessorKeepsOrdinaryMembers() throws IOException {
    assertThat(JacksonAnnotations.getMembers(FullName.class).inputNames())
        .containsOnlyKeys("first", "isActive");
    assertThat(JacksonAnnotations.getMembers(FullName.class).outputNames())
        .containsOnlyKeys("first", "isActive");
    assertThat(JacksonAnnotations.getMembers(Money.class).outputNames())
        .containsOnlyKeys("amountCents", "scale");
    JacksonAnnotations.checkClasses(readClassFiles(FullName.class, Money.class, User.class));
  }

  @Test
  void storedAmbiguousClassKeepsAFieldThatAnotherGetterReads() {
    assertThat(JacksonAnnotations.getMembers(Ambiguous.class).outputNames())
        .containsOnlyKeys("cents");
  }

  @Test
  void ignoredNameMatchesARenamedFieldAndABooleanProperty() {
    TreeMembers members = JacksonAnnotations.getMembers(User.class);

    assertThat(members.inputNames()).containsOnlyKeys("isOpen", "isActive");
    assertThat(members.outputNames()).containsOnlyKeys("isOpen", "isActive");
  }

  @Test
  void ignoredAliasOfABooleanPropertyHidesNothing() {
    assertThat(JacksonAnnotations.getMembers(Invoice.class).inputNames())
        .containsOnlyKeys("isPaid");
    assertThat(JacksonAnnotations.getMembers(Invoice.class).outputNames())
        .containsOnlyKeys("isPaid");
    assertThat(JacksonAnnotations.getMembers(Contract.class).inputNames())
        .containsOnlyKeys("isActive");
    assertThat(JacksonAnnotations.getMembers(Contract.class).outputNames())
        .containsOnlyKeys("isActive");
  }

  @Test
  void propertyOnOneAccessorOverridesTheIgnoredOther() {
    TreeMembers members = JacksonAnnotations.getMembers(Secrets.class);

    assertThat(members.inputNames().values()).containsExactly("password");
    assertThat(members.outputNames().values()).containsExactly("serial");
  }

  @Test
  void acceptsSupportedAnnotationsAndAnyOnAContext() throws IOException {
    Map<String, byte[]> classFiles =
        readClassFiles(
            Person.class, Entity.class, Confidential.class, Account.class, JsonIgnore.class);
    assertThatCode(() -> JacksonAnnotations.checkClasses(classFiles)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "Viewed, @JsonView on 'salary'",
    "Nested, @JsonIgnoreProperties on 'person'",
    "Clashing, two fields with the JSON name 'second'",
    "Computed, @JsonProperty on 'getTwice'",
    "Ambiguous, an ignored getter that computes its result from the field 'cents'",
    "Wrapped, @JsonValue on 'text'",
    "Status, @JsonProperty on 'OPEN'",
    "Hidden, @JacksonAnnotationsInside"
  })
  void refusesOtherAnnotationsThatHideOrRename(String simpleName, String expectedProblem)
      throws Exception {
    Map<String, byte[]> classFiles =
        readClassFiles(Class.forName(getClass().getName() + "$" + simpleName));
    assertThatThrownBy(() -> JacksonAnnotations.checkClasses(classFiles))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(simpleName + " has " + expectedProblem);
  }

  private static Map<String, byte[]> readClassFiles(Class<?>... classes) throws IOException {
    Map<String, byte[]> classFiles = new HashMap<>();
    for (Class<?> type : classes) {
      try (InputStream input =
          type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
        classFiles.put(type.getName(), input.readAllBytes());
      }
    }
    return classFiles;
  }
}
