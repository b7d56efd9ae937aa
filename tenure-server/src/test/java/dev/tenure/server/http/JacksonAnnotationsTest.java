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
        .containsExactlyInAnyOrder("name", "city", "salt", "encodedPin");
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
