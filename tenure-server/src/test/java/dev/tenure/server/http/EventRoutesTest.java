package dev.tenure.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Internal;
import dev.tenure.Ref;
import dev.tenure.client.Connection;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.environment.Address;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.AccessRule;
import dev.tenure.core.schema.CallFingerprint;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.schema.KeyFingerprints;
import dev.tenure.core.schema.MethodModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.schema.VersionPin;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ContextResolver;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.server.http.SchemaCache.PinnedSchema;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.transport.Credentials;
import dev.tenure.transport.Role;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.SwaggerParseResult;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.json.JsonMapper;

/** Runs HTTP requests against a connection that invokes the methods of {@link Echo} directly. */
class EventRoutesTest {
  private static final RequestId REQUEST_ID = new RequestId(1, new UUID(2, 3), 4, 5);
  private static final Schema SCHEMA =
      Schema.of(
          List.of(
              Echo.class,
              Shape.class,
              Circle.class,
              Color.class,
              Sample.class,
              Times.class,
              Periods.class,
              Repository.class,
              Option.class,
              Some.class,
              Money.class,
              Price.class,
              Sentence.class,
              Percentage.class,
              Profile.class,
              Token.class,
              Name.class,
              Payment.Created.class,
              Refund.Created.class,
              Party.class,
              Vendor.class,
              Secret.class,
              User.class,
              Session.class,
              Length.class,
              SnakeCase.class,
              LimitException.class),
          (_, member) ->
              new AccessRule(
                  member != null && member.isAnnotationPresent(Internal.class),
                  RequiredRoles.NONE));

  interface Shape {}

  record Circle(int radius) implements Shape {}

  enum Color implements Shape {
    RED,
    GREEN
  }

  static final class Payment {
    record Created(long cents) implements Shape {}
  }

  static final class Refund {
    record Created(long cents) implements Shape {}
  }

  @Context
  public static class Party {
    @Id final String id;

    public Party(String id) {
      this.id = id;
    }
  }

  public static class Vendor extends Party implements Shape {
    public Vendor(String id) {
      super(id);
    }
  }

  @Context
  @SuppressWarnings({"UnusedMethod", "EffectivelyPrivate"})
  private static class Secret {
    @Id final String id;

    public Secret(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }
  }

  record User(
      @JsonProperty(value = "user_id", required = true) String userId,
      @JsonIgnore String ssn,
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) String password,
      @JsonProperty(access = JsonProperty.Access.READ_ONLY) int rank) {}

  @JsonIgnoreProperties(value = "token", ignoreUnknown = true)
  static final class Session {
    String userName;
    String token;

    @JsonProperty("user_name")
    String getUserName() {
      return userName;
    }
  }

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record SnakeCase(String firstName) {}

  record Length(int value, String unit) {}

  record Periods(Year year, YearMonth month) {}

  record Sample(
      long count,
      byte level,
      boolean isOpen,
      BigDecimal price,
      Optional<String> note,
      byte[] data,
      double[] weights) {}

  record Times(Instant instant, Duration duration, OffsetDateTime offset, ZonedDateTime zoned) {}

  static final class LimitException extends RuntimeException {
    final int limit;
    @JsonIgnore final String secret = "hidden";

    LimitException(int limit) {
      super("over the limit");
      this.limit = limit;
    }
  }

  sealed interface Option<T> {}

  record Some<T>(T value) implements Option<T> {}

  record Name(String text) {
    Name {
      text = text.strip();
    }
  }

  record Percentage(int value) {
    Percentage {
      if (value > 100) {
        throw new IllegalArgumentException("above 100");
      }
    }
  }

  @SuppressWarnings("UnusedVariable")
  static class Money {
    private final long cents;
    private final boolean isZero;

    Money(long cents) {
      if (cents < 0) {
        throw new IllegalArgumentException("negative amount");
      }
      this.cents = cents;
      this.isZero = cents == 0;
    }
  }

  @SuppressWarnings({"UnusedVariable", "UnusedMethod"})
  static final class Price {
    private final long cents;

    Price(long dollars) {
      this.cents = dollars * 100;
    }
  }

  static final class Sentence {
    final String text;
    final Set<String> words;

    Sentence(String text) {
      this.text = text;
      this.words = new TreeSet<>(List.of(text.split(" ")));
    }
  }

  @SuppressWarnings({"UnusedVariable", "UnusedMethod"})
  static final class Profile {
    String name;
    private int age;

    void setAge(int age) {
      if (age < 0) {
        throw new IllegalArgumentException("negative age");
      }
      this.age = age;
    }
  }

  @SuppressWarnings({"UnusedVariable", "UnusedMethod"})
  static final class Token {
    private final String text;

    private Token(String text) {
      this.text = text;
    }
  }

  abstract static class Repository<K, V> {
    public String describeKey(K key) {
      return key.getClass().getSimpleName() + " " + key;
    }

    public String describeKeys(List<? extends K> keys) {
      return describeKey(keys.getFirst());
    }

    public String describeDays(Option<EnumSet<DayOfWeek>> days) {
      return EnumSet.complementOf(((Some<EnumSet<DayOfWeek>>) days).value()).size() + " other days";
    }

    public String describeArray(K[] keys) {
      return describeKey(keys[0]);
    }

    public String describeOption(Option<K> key) {
      return describeKey(((Some<K>) key).value());
    }

    public String describeEntries(Map<K, V> entries) {
      return describeKey(entries.keySet().iterator().next()) + " " + entries.values();
    }
  }

  @Context
  public static class Echo extends Repository<Long, SortedSet<LocalDate>> implements Shape {
    @Id final String id;

    public Echo(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public int subtract(int minuend, int subtrahend) {
      return minuend - subtrahend;
    }

    public Sample echoSample(Sample value) {
      return value;
    }

    public Times echoTimes(Times value) {
      return value;
    }

    public LocalDate echoDate(LocalDate value) {
      return value;
    }

    public Map<Party, Party> echoParties(Map<Party, Party> value) {
      return value;
    }

    public List<Shape> echoShapes(List<Shape> value) {
      return value;
    }

    public int countOrdered(SequencedMap<String, SequencedSet<Integer>> value) {
      return value.size();
    }

    public Map<Integer, SortedSet<Color>> echoMap(Map<Integer, SortedSet<Color>> value) {
      return value;
    }

    public Map<Circle, Ref<Echo>> echoPairs(Map<Circle, Ref<Echo>> value) {
      return value;
    }

    public Echo echoContext(Echo value) {
      return value;
    }

    public Ref<Shape> echoRef(Ref<Shape> value) {
      return value;
    }

    public Object echoObject(Object value) {
      return value;
    }

    public String getKind(int value) {
      return "int";
    }

    public String getKind(long value) {
      return "long";
    }

    public Instant echoInstant(Instant value) {
      return value;
    }

    public UUID echoUuid(UUID value) {
      return value;
    }

    public double echoDouble(double value) {
      return value;
    }

    public float echoFloat(float value) {
      return value;
    }

    public boolean echoBoolean(boolean value) {
      return value;
    }

    public List<Long> echoLongs(List<Long> value) {
      return value;
    }

    public int countEntries(SortedMap<BigDecimal, String> value) {
      return value.size();
    }

    public List<Money> echoMoney(List<Money> value) {
      return value;
    }

    public Price echoPrice(Price value) {
      return value;
    }

    public int countWords(Sentence value) {
      return value.words.size();
    }

    public Percentage echoPercentage(Percentage value) {
      return value;
    }

    public Profile echoProfile(Profile value) {
      return value;
    }

    public int countNames(Map<Name, Integer> value) {
      return value.size();
    }

    public Token echoToken(Token value) {
      return value;
    }

    public void exceedLimit() {
      throw new LimitException(30);
    }

    public Periods echoPeriods(Periods value) {
      return value;
    }

    public BigDecimal echoDecimal(BigDecimal value) {
      return value;
    }

    public User echoUser(User user) {
      return user;
    }

    public String revealUser(User user) {
      return user.toString();
    }

    public Object createUser() {
      return new User("u", "123-45-6789", "secret", 1);
    }

    public Session echoSession(Session session) {
      return session;
    }

    public SnakeCase createSnakeCase() {
      return new SnakeCase("Ada");
    }

    public String describe(Percentage percentage) {
      return "percentage";
    }

    public String describe(Length length) {
      return "length";
    }

    @Internal
    public void expireState() {}

    void resetState() {}
  }

  /** A later version of the application. */
  static final class Widened {
    @Context
    public static class Echo {
      @Id final String id;

      public Echo(String id) {
        this.id = id;
      }

      public long subtract(long minuend, long subtrahend) {
        return minuend - subtrahend;
      }
    }
  }

  private final class DirectConnection implements Connection, ContextResolver {
    @Override
    public void submit(Submission submission, Consumer<Completion> callback) {
      if (VersionPin.isQuery(submission.payload()) && submission.idempotencyKey() != null) {
        callback.accept(
            lastCompletion != null
                ? lastCompletion
                : Completion.createRefusal(null, RefusalCause.ABORTED.createRefusal("no outcome")));
        return;
      }
      if (VersionPin.isQuery(submission.payload())) {
        callback.accept(
            isVersionQueryRefused
                ? Completion.createRefusal(
                    REQUEST_ID, RefusalCause.DEADLINE.createRefusal("deadline exceeded"))
                : new Completion(Completion.Status.COMMITTED, REQUEST_ID, 1, new byte[0]));
        return;
      }
      submissions.add(submission);
      if (forcedRefusal != null) {
        callback.accept(Completion.createRefusal(REQUEST_ID, forcedRefusal));
        return;
      }
      if (unavailablePin != null) {
        isConnectionClosed = !isClusterReachable;
        byte[] reason = unavailablePin.createRefusal().encode();
        callback.accept(new Completion(forcedStatus, REQUEST_ID, 0, reason));
        return;
      }
      if (deployedSchema != null) {
        schema = deployedSchema;
        byte[] reason = schema.pin().createRefusal().encode();
        callback.accept(new Completion(forcedStatus, REQUEST_ID, 0, reason));
        return;
      }
      lastCompletion = runInvocation(Invocation.decode(submission.payload()));
      callback.accept(
          forcedStatus == null
              ? lastCompletion
              : new Completion(forcedStatus, REQUEST_ID, 0, "cause".getBytes(UTF_8)));
    }

    private Completion runInvocation(Invocation invocation) {
      MethodModel method = SCHEMA.findMethod(invocation.methodId());
      try {
        Object[] arguments = method.decodeArguments(invocation.arguments(), this);
        Object result = method.invoke(new Echo(invocation.target().getId()), arguments);
        Object value = method.isConstructor() ? Ref.of(Echo.class, ((Echo) result).id) : result;
        return new Completion(
            Completion.Status.COMMITTED,
            REQUEST_ID,
            1,
            method.encodeResult(value, this),
            isOutcomeStored);
      } catch (Throwable thrown) {
        return new Completion(
            Completion.Status.REJECTED,
            REQUEST_ID,
            1,
            SCHEMA.encodeException(thrown, this),
            isOutcomeStored);
      }
    }

    @Override
    public void lookUpOutcome(RequestId id, Consumer<Completion> callback) {
      if (lookUpStatus != null && id.equals(REQUEST_ID)) {
        callback.accept(new Completion(lookUpStatus, id, 0, new byte[0], true));
        return;
      }
      callback.accept(
          id.equals(REQUEST_ID)
              ? lastCompletion
              : Completion.createRefusal(id, RefusalCause.ABORTED.createRefusal("absent")));
    }

    @Override
    public Object resolveContext(ContextKey key, Class<?> declaredType) {
      boolean isParty = key.getClassId() == StoredNames.getClassId(Party.class);
      return isParty ? new Vendor(key.getId()) : new Echo(key.getId());
    }

    @Override
    public ContextKey getContextKey(Object context) {
      return StoredNames.getContextKey(
          context instanceof Party party
              ? Ref.of(Party.class, party.id)
              : Ref.of(Echo.class, ((Echo) context).id));
    }

    @Override
    public boolean isClientInput() {
      return true;
    }

    @Override
    public boolean isClosed() {
      return isConnectionClosed;
    }

    @Override
    public void close() {}
  }

  private final List<Submission> submissions = new CopyOnWriteArrayList<>();
  @AutoClose private final HttpClient client = HttpClient.newHttpClient();
  @AutoClose private HttpEndpoint endpoint;
  @TempDir Path credentials;
  private volatile PinnedSchema schema = new PinnedSchema(new VersionPin(1), SCHEMA);

  /** If set, it is deployed while the next event is in flight. */
  private volatile PinnedSchema deployedSchema;

  /** If set, events are refused for this application, whose download times out. */
  private volatile VersionPin unavailablePin;

  private volatile Completion lastCompletion;
  private volatile Completion.Status forcedStatus;
  private volatile Refusal forcedRefusal;
  private volatile boolean isClusterReachable = true;
  private volatile Completion.Status lookUpStatus;
  private volatile boolean isVersionQueryRefused;
  private volatile boolean isOutcomeStored = true;
  private volatile boolean isConnectionClosed;

  @BeforeEach
  void startEndpoint() throws IOException {
    CredentialsGenerator.createCredentials(credentials, List.of());
    endpoint =
        new HttpEndpoint(new Address("127.0.0.1", 0), Credentials.load(credentials, Role.NODE));
    SchemaCache.Fetcher fetcher =
        (_, _, _) -> {
          throw new IOException("timed out");
        };
    EventRoutes.addRoutes(endpoint, new SchemaCache(() -> schema, fetcher), _ -> openConnection());
    endpoint.addRoute("GET", "/admin", Access.ADMIN, _ -> RouteResponse.ofText(HttpStatus.OK, ""));
    endpoint.addRoute(
        "GET", "/metrics", Access.METRICS, _ -> RouteResponse.ofText(HttpStatus.OK, ""));
    endpoint.start();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          echoSample  | {"count":9007199254740993,"level":-3,"isOpen":true,"price":1.10,"note":"é","data":"AQI=","weights":[0.5]}
          echoSample  | {"count":0,"level":0,"isOpen":false,"price":null,"note":null,"data":null,"weights":[]}
          echoTimes   | {"instant":"2027-01-08T09:00:00Z","duration":"PT1H","offset":"2027-01-08T09:00:00+02:00","zoned":"2027-01-08T09:00:00+01:00[Europe/Paris]"}
          echoDate    | "2027-01-08"
          echoDouble  | -0.0
          echoDouble  | "-Infinity"
          echoFloat   | 0.1
          echoUuid    | "00000000-0000-0002-0000-000000000003"
          echoMoney   | [{"cents":5,"isZero":false}]
          echoProfile | {"age":30,"name":"Ada"}
          echoShapes  | [{"@type":"Circle","radius":2},{"@type":"Color","@value":"RED"},{"@type":"Echo","@value":"e2"},null]
          echoShapes  | [{"@type":"Circle","radius":2},{"@type":"Color","@value":"GREEN"},{"@type":"Circle","radius":3}]
          echoShapes  | [{"@type":"dev.tenure.server.http.EventRoutesTest$Payment$Created","cents":5},{"@type":"dev.tenure.server.http.EventRoutesTest$Refund$Created","cents":5}]
          echoShapes  | [{"@type":"Party","@value":"v"}]
          echoParties | {"v":"w"}
          echoPeriods | {"year":"2027","month":"2027-01"}
          echoPeriods | {"year":"-5","month":"+10000-01"}
          echoObject  | -0.0
          echoMap     | {"7":["RED","GREEN"]}
          echoPairs   | [[{"radius":1},"e2"]]
          echoContext | "e2"
          echoRef     | {"@type":"Echo","@value":"e2"}
          echoObject  | {"key":[1,2.5,"text",true,null]}
          """)
  void convertsValueInBothDirections(String method, String json) throws Exception {
    assertResponse(
        postJson("Echo/e1/" + method, "[" + json + "]"),
        200,
        "{\"outcome\":\"committed\",\"result\":" + json + ",");
    // A number that is not finite is a string, which the document does not describe.
    if (!json.contains("Infinity")) {
      assertDescribedCall(method, "{\"value\":" + json + "}", 200);
    }
  }

  @Test
  void listingRefusesAnUnknownFilter() throws Exception {
    assertResponse(
        sendRequest(startClientRequest("/v1/contexts/Echo?email=x")),
        400,
        "unknown query parameter 'email=x'");
  }

  @Test
  void openApiDocumentDescribesTheWatchOfEachMethodWithAResult() throws Exception {
    JsonNode paths = JsonMapper.shared().readTree(fetchOpenApiDocument()).required("paths");
    JsonNode watch = paths.required("/v1/contexts/Echo/{id}/subtract/watch").required("get");
    JsonNode call = paths.required("/v1/contexts/Echo/{id}/subtract").required("post");

    assertThat(watch.requiredAt("/parameters/1/content"))
        .isEqualTo(call.requiredAt("/requestBody/content"));
    assertThat(watch.at("/responses/200/content").has("text/event-stream")).isTrue();
    assertThat(paths.has("/v1/contexts/Echo/watch")).isFalse();
  }

  @Test
  void openApiDocumentIsValidAndOmitsWhatIsNotCallable() throws Exception {
    SwaggerParseResult result = new OpenAPIV3Parser().readContents(fetchOpenApiDocument());

    assertThat(result.getMessages()).isEmpty();
    assertThat(result.getOpenAPI().getPaths().keySet())
        .contains("/v1/contexts/Echo", "/v1/contexts/Echo/{id}/getKind(long)")
        .noneMatch(path -> path.matches(".*(Secret|expireState|resetState).*"));
    Map<String, ?> userFields =
        result.getOpenAPI().getComponents().getSchemas().get("User").getProperties();
    assertThat(userFields.keySet()).containsExactly("user_id", "rank");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          subtract       | {"minuend": 9, "subtrahend": 2}                     | 200
          subtract       | {"minuend": 9}                                      | 400
          subtract       | {"minuend": 9, "subtrahend": null}                  | 400
          getKind(long)  | {"value": 1.5}                                      | 400
          echoSample     | {"value": {"level": 3}}                             | 200
          echoSample     | {"value": {"depth": 3}}                             | 400
          echoUser       | {"user": {"user_id": "u", "password": "", "rank": 1}} | 200
          echoUser       | {"user": {"password": ""}}                          | 400
          echoUser       | {"user": {"user_id": "u", "ssn": ""}}               | 400
          echoSession    | {"session": {"user_name": "u", "other": 1}}         | 200
          echoShapes     | {"value": [{"@type": "Square"}]}                    | 400
          echoMap        | {"value": {"7": ["BLUE"]}}                          | 400
          echoPercentage | {"value": {"value": 101}}                           | 409
          describeKey    | {"key": 5}                                          | 200
          describeKey    | {"key": true}                                       | 400
          describeOption | {"key": {"@type": "Some", "value": 5}}              | 200
          describeOption | {"key": {"@type": "Some", "value": true}}           | 400
          """)
  void openApiDocumentAgreesWithTheNode(String method, String body, int status) throws Exception {
    assertDescribedCall(method, body, status);
  }

  @Test
  void openApiDocumentDescribesResults() throws Exception {
    String document = fetchOpenApiDocument();
    OpenApiValidator creation = new OpenApiValidator(document, "/v1/contexts/Echo");
    OpenApiValidator echo = new OpenApiValidator(document, "/v1/contexts/Echo/{id}/echoUser");
    String incomplete = "{\"outcome\":\"committed\",\"result\":{\"user_id\":\"u\"}}";

    creation.assertValidResponse(postJson("Echo", "{\"id\":\"e3\"}"));
    assertThat(echo.findResponseErrors(200, incomplete).toString()).contains("rank");
  }

  private void assertDescribedCall(String method, String body, int status) throws Exception {
    OpenApiValidator validator =
        new OpenApiValidator(fetchOpenApiDocument(), "/v1/contexts/Echo/{id}/" + method);
    HttpResponse<String> response = postJson("Echo/e1/" + method, body);

    assertResponse(response, status, "");
    assertThat(validator.findRequestErrors(body).isEmpty()).as(body).isEqualTo(status != 400);
    validator.assertValidResponse(response);
  }

  private String fetchOpenApiDocument() throws Exception {
    return sendRequest(startClientRequest("/v1/openapi.json")).body();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Echo                 | {"id": "e3"}                    | "e3"
          Echo/e1/subtract     | {"subtrahend": 2, "minuend": 9} | 7
          Echo/a%2Fb+%C3%A9/getId | ''                           | "a/b+é"
          Echo//getId          | ''                              | ""
          Echo/-/getId         | ''                              | "-"
          Echo/-/getId?id=..   | ''                              | ".."
          Echo/-/getId?id=a+%2B%26 | ''                          | "a +&"
          Echo/a%ED%A0%BD/getId | ''                             | "a\\uD83D"
          Echo/e1/echoShapes   | [[{"@type": "Circle"}]]         | [{"@type":"Circle","radius":0}]
          Echo/e1/echoSample   | [{"level": 3}]                  | {"count":0,"level":3,"isOpen":false,"price":null,"note":null,"data":null,"weights":null}
          Echo/e1/describe     | [{"value": 1}]                  | "percentage"
          Echo/e1/describe     | [{"unit": "m"}]                 | "length"
          Echo/e1/echoUser     | [{"user_id": "u", "password": "p", "rank": 9}] | {"user_id":"u","rank":0}
          Echo/e1/revealUser   | [{"user_id": "u", "password": "p"}] | "User[userId=u, ssn=null, password=p, rank=0]"
          Echo/e1/createUser   | ''                              | {"@type":"User","user_id":"u","rank":1}
          Echo/e1/echoSession  | [{"user_name": "u", "token": "t", "other": 1}] | {"user_name":"u"}
          Echo/e1/echoDouble   | [-0]                            | -0.0
          Echo/e1/subtract     | [1, -0]                         | 1
          Echo/e1/echoDecimal  | [-0.00]                         | 0.00
          Echo/e1/getKind      | [5000000000]                    | "long"
          Echo/e1/getKind(int) | [5]                             | "int"
          Echo/e1/echoMoney    | [[{"cents": 0}]]                | [{"cents":0,"isZero":true}]
          Echo/e1/echoLongs?longs=string | [["9007199254740993", 1]] | ["9007199254740993","1"]
          """)
  void selectsTargetAndMethodByPath(String path, String body, String result) throws Exception {
    assertResponse(postJson(path, body), 200, "\"result\":" + result + ",");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Echo/e1/subtract   | [1]                                    | 400 | [minuend, subtrahend]
          Echo/e1/subtract   | {"minuend": 1, "subtrahent": 2}        | 400 | the object lacks [subtrahend]
          Echo/e1/echoDate   | ["1/8/2027"]                           | 400 | expected LocalDate in ISO 8601
          Echo/e1/subtract   | [1, 2.5]                               | 400 | subtrahend: expected int, got 2.5
          Echo/e1/subtract   | [1, 5000000000]                        | 400 | subtrahend: expected int
          Echo/e1/subtract   | [1, null]                              | 400 | expected int, got null
          Echo/e1/subtract   | [1, 2                                  | 400 | not valid JSON
          Echo/e1/subtract   | [1, 2] [3]                             | 400 | not valid JSON
          Echo/e1/getKind    | [5]                                    | 400 | several overloads
          Echo/e1/echoDate   | [20270108]                             | 400 | expected LocalDate
          Echo/e1/echoDate   | ["2027-01-08T23:00:00-05:00"]          | 400 | expected LocalDate
          Echo/e1/echoDate   | ["2027-02-30"]                         | 400 | expected LocalDate
          Echo/e1/echoDate   | [""]                                   | 400 | expected LocalDate
          Echo/e1/echoInstant | ["20270108"]                          | 400 | expected Instant
          Echo/e1/echoInstant | ["2027-01-08T09:00:00"]               | 400 | expected Instant
          Echo/e1/echoInstant | ["2027-06-30T23:59:60Z"]              | 400 | expected Instant
          Echo/e1/echoTimes  | [{"instant":null,"duration":null,"offset":null,"zoned":"2027-01-08T09:00:00+05:00[Europe/Paris]"}] | 400 | expected ZonedDateTime
          Echo/e1/echoUuid   | ["1-2-3-4-5"]                          | 400 | expected UUID
          Echo/e1/echoDouble | [1e400]                                | 400 | expected double
          Echo/e1/echoDouble | ["1e400"]                              | 400 | expected double
          Echo/e1/echoDouble | [1e-400]                               | 400 | expected double
          Echo/e1/echoDouble | ["1.5f"]                               | 400 | expected double
          Echo/e1/echoFloat  | [1e39]                                 | 400 | expected float
          Echo/e1/echoBoolean | [""]                                  | 400 | expected boolean
          Echo/e1/echoLongs  | [[1e999999999]]                        | 400 | expected Long
          Echo/e1/echoLongs  | [[""]]                                 | 400 | expected Long
          Echo/e1/echoLongs?longs=text | [[1]]                        | 400 | expected longs=string
          Echo/e1/echoMap    | [{"1": [], "01": []}]                  | 400 | expected Integer
          Echo/e1/echoMap    | [[[1, []], ["1", []]]]                 | 400 | each key once
          Echo/e1/countEntries | [{"1.0": "a", "1.00": "b"}]          | 400 | each key once
          Echo/e1/describeKey | ["five"]                              | 400 | expected Long
          Echo/e1/echoToken  | [{"text": "unchecked"}]                | 400 | cannot be built from input
          Echo/caf%E9/getId  | []                                     | 400 | not percent-encoded UTF-8
          Echo/a%ED%A0/getId | []                                     | 400 | not percent-encoded UTF-8
          Echo/a%ED%A0%BD%ED%B8%80/getId | []                         | 400 | not percent-encoded UTF-8
          Echo/e1/getId?id=e2 | []                                    | 400 | must be '-'
          Echo/e1/echoMap    | [{"1": ["BLUE"]}]                      | 400 | value.1[0]: expected one of [RED, GREEN]
          Echo/e1/echoUser   | [{}]                                   | 400 | member 'user_id' is missing
          Echo/e1/echoUser   | [{"user_id": "u", "ssn": "1"}]         | 400 | only the members
          Echo/e1/echoUser   | [{"userId": "u"}]                      | 400 | only the members
          Echo/e1/describe   | [{}]                                   | 400 | several overloads
          Echo/e1/echoShapes | [[{"@type": "Circle", "radios": 1}]]   | 400 | only the members [radius]
          Echo/e1/echoObject | [{"@type": "java.lang.StringBuilder"}] | 400 | expected @type to name one of
          Echo/e1/resetState | []                                     | 404 | has no public method
          Echo/e1/expireState | []                                    | 404 | has no public method
          Secret/s/getId     | []                                     | 404 | is private
          Secret             | ["s"]                                  | 404 | is private
          Echo/e1/notify     | []                                     | 404 | has no public method
          java.lang.Thread   | []                                     | 404 | names 0 context classes
          Echo/e1            | []                                     | 404 | unknown path
          """)
  void explainsInvalidRequestAndSendsNoEvent(String path, String body, int status, String error)
      throws Exception {
    assertResponse(postJson(path, body), status, error);
    assertThat(submissions).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          describeKey     | 5                                   | Long 5
          describeKeys    | [5]                                 | Long 5
          describeArray   | ["5"]                               | Long 5
          describeOption  | {"@type": "Some", "value": 5}       | Long 5
          describeEntries | {"5": ["2027-02-01", "2027-01-08"]} | Long 5 [[2027-01-08, 2027-02-01]]
          """)
  void resolvesTypeVariablesAgainstTarget(String method, String json, String description)
      throws Exception {
    assertResponse(postJson("Echo/e1/" + method, "[" + json + "]"), 200, '"' + description + '"');
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          echoMoney      | [{"cents": -1000}]               | negative amount
          echoObject     | {"@type": "Money", "cents": -1}  | negative amount
          echoMoney      | [{"cents": 5, "isZero": true}]   | another value than the input
          echoPrice      | {"cents": 5}                     | another value than the input
          echoPercentage | {"value": 101}                   | above 100
          echoProfile    | {"name": "Ada", "age": -1}       | negative age
          countNames     | [[{"text": "a"}, 1], [{"text": " a"}, 2]] | are equal
          """)
  void rejectsObjectThatItsClassWouldNotBuild(String method, String json, String message)
      throws Exception {
    assertResponse(postJson("Echo/e1/" + method, "[" + json + "]"), 409, message);
  }

  @Test
  void acceptsComputedSetThatEqualsTheInput() throws Exception {
    String body = "[{\"text\": \"b a\", \"words\": [\"a\", \"%s\"]}]";
    assertResponse(postJson("Echo/e1/countWords", body.formatted("b")), 200, "2");
    assertResponse(postJson("Echo/e1/countWords", body.formatted("c")), 409, "another value");
  }

  @Test
  void containerInATypeArgumentHasItsDeclaredClass() throws Exception {
    String days = "[{\"@type\": \"Some\", \"value\": [\"MONDAY\"]}]";
    assertResponse(postJson("Echo/e1/describeDays", days), 200, "6 other days");
  }

  @Test
  void acceptsNumbersAndNestingUpToTheirLimits() throws Exception {
    String digits = "7".repeat(JsonScalars.MAX_NUMBER_LENGTH);
    assertResponse(postJson("Echo/e1/echoDecimal", "[" + digits + "]"), 200, digits);
    assertResponse(postJson("Echo/e1/echoDecimal", "[\"" + digits + "\"]"), 200, digits);
    assertResponse(postJson("Echo/e1/echoDecimal", "[7" + digits + "]"), 400, "exceeds");
    String lists = "[".repeat(ValueCodec.MAX_DEPTH) + 7 + "]".repeat(ValueCodec.MAX_DEPTH);
    assertResponse(postJson("Echo/e1/echoObject", "[" + lists + "]"), 200, lists);
    assertResponse(postJson("Echo/e1/echoObject", "[[" + lists + "]]"), 400, "nested deeper");
  }

  @Test
  void refusesBodyThatIsNotUtf8() throws Exception {
    HttpRequest.Builder request =
        startClientRequest("/v1/contexts/Echo")
            .POST(BodyPublishers.ofString("[\"café\"]", ISO_8859_1));
    assertResponse(sendRequest(request), 400, "not UTF-8");
  }

  @Test
  void readsBodyWithByteOrderMark() throws Exception {
    assertResponse(postJson("Echo", "\ufeff[\"café\"]"), 200, "\"café\"");
  }

  @Test
  void streamsLargeResult() throws Exception {
    String text = "é".repeat(500_000);
    assertResponse(postJson("Echo/e1/echoObject", "[\"" + text + "\"]"), 200, '"' + text + '"');
  }

  @Test
  void preservesUnpairedSurrogateInId() throws Exception {
    String body = postJson("Echo/e1/echoContext", "[\"a\\ud83d\"]").body();
    assertThat(JsonMapper.shared().readTree(body).path("result").asString()).isEqualTo("a\ud83d");
  }

  @Test
  void mapsAndSetsInAnyOrderAreOneCall() throws Exception {
    postJson("Echo/e1/echoMap", "[{\"1\": [\"RED\", \"GREEN\"], \"2\": []}]");
    postJson("Echo/e1/echoMap", "[{\"2\": [], \"1\": [\"GREEN\", \"RED\"]}]");
    assertThat(CallFingerprint.computeFingerprint(submissions.get(0).payload()))
        .isEqualTo(CallFingerprint.computeFingerprint(submissions.get(1).payload()));
  }

  @Test
  void declaredOrderDistinguishesCalls() throws Exception {
    assertResponse(postJson("Echo/e1/countOrdered", "[{\"a\": [1, 2], \"b\": []}]"), 200, "2");
    postJson("Echo/e1/countOrdered", "[{\"a\": [2, 1], \"b\": []}]");
    postJson("Echo/e1/countOrdered", "[{\"b\": [], \"a\": [1, 2]}]");

    assertThat(submissions)
        .map(sent -> CallFingerprint.computeFingerprint(sent.payload()).callHash())
        .hasSize(3)
        .doesNotHaveDuplicates();
  }

  @Test
  void identicalRequestIsTheSameCallInEveryVersion() throws Exception {
    postKeyed("Echo/e1/subtract", "[9, 2]");
    schema = new PinnedSchema(new VersionPin(2), Schema.of(List.of(Widened.Echo.class)));
    forcedStatus = Completion.Status.REFUSED;
    postKeyed("Echo/e1/subtract", "[9, 2]");
    postKeyed("Echo/e1/subtract", "[9, 3]");
    List<KeyFingerprints> fingerprints =
        submissions.stream()
            .map(sent -> CallFingerprint.computeFingerprint(sent.payload()))
            .toList();
    RequestId first = new RequestId(0, new UUID(1, 2), 0, 1, fingerprints.getFirst());

    assertThat(first.matchesFingerprint(fingerprints.get(1))).isTrue();
    assertThat(first.matchesResultType(fingerprints.get(1))).isFalse();
    assertThat(first.matchesFingerprint(fingerprints.get(2))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"UNKNOWN, 504, request_id", "REFUSED, 404, has no public method"})
  void errorAfterADeploymentIsUnknownIfACopyMayHaveCommitted(
      Completion.Status status, int expectedStatus, String expectedText) throws Exception {
    deployedSchema = new PinnedSchema(new VersionPin(2), Schema.of(List.of(Widened.Echo.class)));
    forcedStatus = status;
    lookUpStatus = Completion.Status.UNKNOWN;
    assertResponse(postKeyed("Echo/e1/getId", ""), expectedStatus, expectedText);
  }

  @ParameterizedTest
  @CsvSource({"REFUSED, 503, refused", "COMMITTED, 200, committed"})
  void resentRequestIsLookedUpAfterItsMethodIsRemoved(
      Completion.Status status, int expectedStatus, String expectedText) throws Exception {
    deployedSchema = new PinnedSchema(new VersionPin(2), Schema.of(List.of(Widened.Echo.class)));
    forcedStatus = Completion.Status.UNKNOWN;
    lookUpStatus = status;
    assertResponse(postKeyed("Echo/e1/getId", ""), expectedStatus, expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "UNKNOWN, REFUSED, 503",
    "UNKNOWN, COMMITTED, 200",
    "UNKNOWN, UNKNOWN, 504",
    "REFUSED, REFUSED, 503",
    "REFUSED, COMMITTED, 200"
  })
  void overtakenKeyedCallIsLookedUpAfterTheRefreshTimeout(
      Completion.Status callStatus, Completion.Status keyStatus, int expectedStatus)
      throws Exception {
    unavailablePin = new VersionPin(2);
    forcedStatus = callStatus;
    lookUpStatus = keyStatus;
    assertResponse(postKeyed("Echo/e1/getId", ""), expectedStatus, "request_id");
  }

  @Test
  void overtakenKeyedRejectionKeepsItsTypeAndMessageIfApplicationIsUnconfirmed() throws Exception {
    assertResponse(postKeyed("Echo/e1/exceedLimit", ""), 409, "\"fields\"");
    unavailablePin = new VersionPin(2);
    forcedStatus = Completion.Status.REFUSED;
    isVersionQueryRefused = true;
    assertResponse(
        postKeyed("Echo/e1/exceedLimit", ""),
        409,
        "LimitException\",\"message\":\"over the limit\"},\"decoding_error\":");

    isVersionQueryRefused = false;
    assertResponse(postKeyed("Echo/e1/exceedLimit", ""), 409, "\"fields\":{\"limit\":30}");
  }

  @Test
  void overtakenKeyedCallIsUnknownIfItsLookUpHasNoConnection() throws Exception {
    assertResponse(postJson("Echo/e1/getId", ""), 200, "committed");
    unavailablePin = new VersionPin(2);
    forcedStatus = Completion.Status.UNKNOWN;
    isClusterReachable = false;
    assertResponse(postKeyed("Echo/e1/getId", ""), 504, "no node answered");
  }

  @Test
  void overtakenCallWithoutAKeyIsRefusedAfterTheRefreshTimeout() throws Exception {
    unavailablePin = new VersionPin(2);
    forcedStatus = Completion.Status.REFUSED;
    assertResponse(postJson("Echo/e1/getId", ""), 503, "a deployment overtook the request");
  }

  @Test
  void committedKeyIsNotCalledMissingAfterItsMethodIsRemoved() throws Exception {
    assertResponse(postKeyed("Echo/e1/getId", ""), 200, "committed");
    schema = new PinnedSchema(new VersionPin(2), Schema.of(List.of(Widened.Echo.class)));
    deployedSchema = schema;

    assertResponse(postKeyed("Echo/e1/getId", ""), 200, "committed");
  }

  @Test
  void callsContextWithTheLongestId() throws Exception {
    String id = "学".repeat(1024);
    assertResponse(postJson("Echo/" + URLEncoder.encode(id, UTF_8) + "/getId", ""), 200, id);
  }

  @Test
  void idInTheQueryIsPartOfAKeyedRequest() throws Exception {
    for (String id : List.of(".", "..")) {
      assertResponse(postKeyed("Echo/-/getId?id=" + id, ""), 200, "committed");
    }
    assertThat(submissions)
        .extracting(
            submission -> CallFingerprint.computeFingerprint(submission.payload()).sourceHash())
        .doesNotHaveDuplicates();
  }

  /** A stored application is not checked again, so it can have such an annotation. */
  @Test
  void withholdsResultWithAnUnsupportedJacksonAnnotation() throws Exception {
    HttpResponse<String> response = postJson("Echo/e1/createSnakeCase", "");
    assertResponse(response, 200, "decoding_error");
    assertThat(response.body()).contains("@JsonNaming").doesNotContain("Ada");
  }

  @Test
  void refusesTwoIdempotencyKeys() throws Exception {
    HttpRequest.Builder request =
        startClientRequest("/v1/contexts/Echo/e1/getId")
            .header("Idempotency-Key", "first")
            .header("Idempotency-Key", "second")
            .POST(BodyPublishers.noBody());
    assertResponse(sendRequest(request), 400, "more than one Idempotency-Key");
  }

  @Test
  void refusesInputBeyondLimits() throws Exception {
    assertResponse(
        postJson("Echo", "[\"" + "x".repeat(RouteRequest.MAX_BODY_BYTES) + "\"]"),
        413,
        "exceeds the limit");
    assertResponse(
        postJson("Echo/e1/echoObject", "[".repeat(200) + "]".repeat(200)), 400, "nested deeper");
    assertResponse(postJson("Echo/e1/echoObject", "[".repeat(100_000)), 400, "nesting depth");
  }

  @Test
  void reportsExceptionWithItsFields() throws Exception {
    assertResponse(
        postJson("Echo/e1/exceedLimit", ""),
        409,
        "LimitException\",\"message\":\"over the limit\",\"fields\":{\"limit\":30}");
  }

  @Test
  void preservesPairedAndUnpairedSurrogates() throws Exception {
    String body = postJson("Echo/e1/echoObject", "[\"\\ud83d\\ude00 \\ud83dx \\ude00\"]").body();
    assertThat(JsonMapper.shared().readTree(body).path("result").asString())
        .as(body)
        .isEqualTo("\ud83d\ude00 \ud83dx \ude00");
  }

  @Test
  void retryableRefusalHasItsCodeAndDelay() throws Exception {
    forcedRefusal = RefusalCause.STORAGE_FULL.createRefusal("storage full");
    HttpResponse<String> response = postJson("Echo/e1/getId", "");
    assertResponse(response, 503, "\"code\":\"storage_full\"");
    assertThat(response.headers().firstValue("Retry-After")).hasValue("10");
  }

  @Test
  void permanentRefusalHasNoDelay() throws Exception {
    forcedRefusal = RefusalCause.EVENT_SIZE.createRefusal("too large");
    HttpResponse<String> response = postJson("Echo/e1/getId", "");
    assertResponse(response, 503, "\"code\":\"too_large\"");
    assertThat(response.headers().firstValue("Retry-After")).isEmpty();
  }

  @Test
  void reportsRefusal() throws Exception {
    forcedStatus = Completion.Status.REFUSED;
    assertResponse(
        postJson("Echo/e1/getId", ""), 503, "\"outcome\":\"refused\",\"reason\":\"cause\"");
  }

  @Test
  void resolvesUnknownOutcomeByRequestId() throws Exception {
    forcedStatus = Completion.Status.UNKNOWN;
    HttpResponse<String> response = postJson("Echo/e1/subtract", "[9, 2]");
    assertResponse(response, 504, "\"outcome\":\"unknown\"");
    String requestId = JsonMapper.shared().readTree(response.body()).get("request_id").asString();
    assertResponse(
        sendRequest(startClientRequest("/v1/outcomes/" + requestId)), 200, "\"result\":7");
    assertResponse(
        sendRequest(startClientRequest("/v1/outcomes/" + REQUEST_ID)), 200, "decoding_error");
    assertResponse(sendRequest(startClientRequest("/v1/outcomes/xyz")), 400, "is not a request id");
    assertResponse(
        sendRequest(startClientRequest("/v1/outcomes/" + REQUEST_ID + "00")),
        400,
        "is not a request id");
  }

  @Test
  void lookUpReportsOutcomeWithoutResultIfApplicationIsUnconfirmed() throws Exception {
    HttpResponse<String> response = postJson("Echo/e1/subtract", "[9, 2]");
    String path =
        "/v1/outcomes/"
            + JsonMapper.shared().readTree(response.body()).get("request_id").asString();

    isVersionQueryRefused = true;
    HttpResponse<String> lookUp = sendRequest(startClientRequest(path));
    assertResponse(lookUp, 200, "\"outcome\":\"committed\",\"decoding_error\":");
    assertThat(lookUp.body()).contains("deadline exceeded").doesNotContain("\"result\"");

    isVersionQueryRefused = false;
    assertResponse(sendRequest(startClientRequest(path)), 200, "\"result\":7");
  }

  @Test
  void passesIdempotencyKeyAndRoutesByFirstContextArgument() throws Exception {
    sendRequest(
        startClientRequest("/v1/contexts/Echo/e1/echoContext")
            .header("Idempotency-Key", "order-17")
            .POST(BodyPublishers.ofString("[\"e2\"]")));
    assertThat(submissions.getFirst().idempotencyKey()).isEqualTo("order-17");
    assertThat(submissions.getFirst().routingContext().getId()).isEqualTo("e2");
  }

  @ParameterizedTest
  @CsvSource({"getId, 200", "exceedLimit, 409"})
  void idOfAnOutcomeThatIsNotStoredSaysSo(String method, int status) throws Exception {
    isOutcomeStored = false;
    assertResponse(
        postJson("Echo/e1/" + method, ""),
        status,
        "\"request_id\":\"" + REQUEST_ID.withEpoch(RequestId.UNSTORED_EPOCH));
  }

  @Test
  void connectsAgainAfterTheConnectionHasFailed() throws Exception {
    assertResponse(postJson("Echo/e1/getId", ""), 200, "committed");
    isConnectionClosed = true;
    isClusterReachable = false;
    assertResponse(postJson("Echo/e1/getId", ""), 502, "no node answered");
  }

  @Test
  void metricsTokenGrantsOnlyMetrics() throws Exception {
    String header =
        "Bearer " + Files.readString(credentials.resolve(Credentials.METRICS_TOKEN_FILE)).strip();
    assertResponse(sendRequest(startRequest("/metrics")), 401, "metrics.token");
    assertResponse(sendRequest(startRequest("/metrics").header("Authorization", header)), 200, "");
    assertResponse(sendRequest(startClientRequest("/metrics")), 200, "");
    for (String path : List.of("/v1/contexts", "/v1/outcomes/" + REQUEST_ID, "/admin")) {
      assertResponse(sendRequest(startRequest(path).header("Authorization", header)), 401, "");
    }
  }

  @Test
  void connectsAgainAfterFailedAttempt() throws Exception {
    isClusterReachable = false;
    assertResponse(postJson("Echo/e1/getId", ""), 502, "no node answered");
    isClusterReachable = true;
    assertResponse(postJson("Echo/e1/getId", ""), 200, "committed");
  }

  @Test
  void requiresTokenOfRoute() throws Exception {
    String adminLogin =
        "Basic "
            + Base64.getEncoder()
                .encodeToString(("admin:" + readToken(Role.ADMIN)).getBytes(UTF_8));
    assertResponse(sendRequest(startRequest("/v1/contexts")), 401, "client.token");
    assertResponse(
        sendRequest(startClientRequest("/v1/contexts")),
        200,
        "int subtract(int minuend, int subtrahend)");
    assertResponse(sendRequest(startClientRequest("/admin")), 403, "admin token");
    assertResponse(
        sendRequest(startRequest("/admin").header("Authorization", adminLogin)), 200, "");
    assertResponse(
        sendRequest(startRequest("/v1/outcomes/" + REQUEST_ID).header("Authorization", adminLogin)),
        401,
        "Bearer TOKEN");
    for (String header : List.of("Bearer incorrect", "Bearer", "Basic !", adminLogin)) {
      HttpRequest.Builder request =
          startRequest("/v1/contexts/Echo/e1/getId").POST(BodyPublishers.noBody());
      assertResponse(sendRequest(request.header("Authorization", header)), 401, "Bearer TOKEN");
    }
    assertThat(submissions).isEmpty();
  }

  private Connection openConnection() throws IOException {
    if (!isClusterReachable) {
      throw new IOException("no node answered");
    }
    return new DirectConnection();
  }

  private String readToken(Role role) throws IOException {
    return Files.readString(credentials.resolve(role.getTokenFileName())).strip();
  }

  private HttpRequest.Builder startRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + endpoint.getPort() + path))
        .timeout(Duration.ofSeconds(60));
  }

  private HttpRequest.Builder startClientRequest(String path) throws IOException {
    return startRequest(path).header("Authorization", "Bearer " + readToken(Role.CLIENT));
  }

  private HttpResponse<String> postJson(String path, String body) throws Exception {
    return sendRequest(
        startClientRequest("/v1/contexts/" + path).POST(BodyPublishers.ofString(body)));
  }

  private HttpResponse<String> postKeyed(String path, String body) throws Exception {
    return sendRequest(
        startClientRequest("/v1/contexts/" + path)
            .header("Idempotency-Key", "key")
            .POST(BodyPublishers.ofString(body)));
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), BodyHandlers.ofString());
  }

  private static void assertResponse(HttpResponse<String> response, int status, String bodyPart) {
    assertThat(response.body()).contains(bodyPart);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
  }
}
