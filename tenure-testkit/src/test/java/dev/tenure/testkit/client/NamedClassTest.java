package dev.tenure.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.request.Request;
import dev.tenure.core.request.RequestId;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.testkit.TenureTest;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A call runs only on an instance of the class that its caller names. */
@TenureTest(NamedClassTest.class)
class NamedClassTest {
  @Context
  public abstract static class Person {
    @Id private final String id;
    private int changeCount;

    Person(String id) {
      this.id = id;
    }

    public String change() {
      return id + ++changeCount;
    }
  }

  public static class Pilot extends Person {
    public Pilot(String id) {
      super(id);
    }
  }

  public static class Passenger extends Person {
    public Passenger(String id) {
      super(id);
    }
  }

  @Test
  void inheritedMethodIsRejectedOnAnotherSubclass(TenureClient client) {
    Ref<Pilot> pilot = client.create(Pilot::new, "c");
    Ref<Passenger> passenger = Ref.of(Passenger.class, "c");

    for (TenureClient view : new TenureClient[] {client, client.withIdempotencyKey("key")}) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> view.call(passenger, Passenger::change))
          .withMessageContaining("is not a Passenger");
    }
    assertThat(client.call(pilot, Pilot::change)).isEqualTo("c1");
    assertThat(client.call(Ref.of(Person.class, "c"), Person::change)).isEqualTo("c2");
  }

  @Test
  void classFollowsTheBytesThatAnEarlierNodeReads() {
    Invocation call = Invocation.ofSystemEvent(SystemContexts.OUTBOX, 1, new byte[0]);
    byte[] plain = encodeRequest(call);
    byte[] marked = encodeRequest(call.withTargetClassId(1_000));

    assertThat(Arrays.copyOf(marked, plain.length)).isEqualTo(plain);
    byte[] received = Request.readFrom(new ByteReader(marked)).payload();
    assertThat(Invocation.isWatched(received)).isTrue();
    assertThat(Invocation.decode(received).targetClassId()).isEqualTo(1_000);
  }

  private static byte[] encodeRequest(Invocation call) {
    return new Request(
            Request.Kind.RETRY, RequestId.createAnonymous(0), 0, 0, 0, false, call.encodeWatched())
        .encode();
  }
}
