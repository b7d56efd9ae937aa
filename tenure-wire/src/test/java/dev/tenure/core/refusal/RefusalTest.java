package dev.tenure.core.refusal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.RefusalCode;
import dev.tenure.core.admin.AdminResult;
import dev.tenure.core.request.Reply;
import dev.tenure.core.request.RequestId;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RefusalTest {
  @Test
  void encodingKeepsEveryComponent() {
    Refusal refusal = new Refusal(RefusalCause.STALE_APPLICATION, "stale: größe", 250, -7);
    assertThat(Refusal.decode(refusal.encode())).isEqualTo(refusal);
  }

  @Test
  void refusedCommandReportsOnlyTheReason() {
    byte[] body = RefusalCause.NO_MAJORITY.createRefusal("no majority: shard 2").encode();
    RequestId id = new RequestId(0, new UUID(1, 2), 1, 0, RequestId.NO_FINGERPRINT);
    Reply reply = new Reply(Reply.Status.REFUSED, id, 0, false, 0, 0, -1, body);
    assertThat(AdminResult.ofReply(reply).getText()).isEqualTo("no majority: shard 2");
  }

  @Test
  void reasonOfFormat4DecodesWithoutCause() {
    Refusal refusal = Refusal.decode("overloaded: shard 3".getBytes(UTF_8));
    assertThat(refusal.reason()).isEqualTo("overloaded: shard 3");
    assertThat(refusal.getCode()).isEqualTo(RefusalCode.UNSPECIFIED);
  }
}
