package dev.tenure.server;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Indexed;
import dev.tenure.Tenure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A context with large values, an index, timers and messages. */
@Context
public class Cabinet {
  static final String TOPIC = "documents";

  @Id final String id;
  @Indexed private String status = "open";
  private final Map<Integer, byte[]> documents = new HashMap<>();
  private final List<Cabinet> members = new ArrayList<>();
  private int pendingTimerCount;

  public Cabinet(String id) {
    this.id = id;
  }

  public void putDocuments(int firstKey, int count, int byteCount) {
    for (int key = firstKey; key < firstKey + count; key++) {
      byte[] document = new byte[byteCount];
      document[0] = (byte) Tenure.getRandom().nextInt();
      documents.put(key, document);
    }
  }

  public void clearDocuments() {
    documents.clear();
  }

  public void addMember(Cabinet member) {
    members.add(member);
  }

  public long sumMemberBytes() {
    return members.stream()
        .flatMap(member -> member.documents.values().stream())
        .mapToLong(document -> document.length)
        .sum();
  }

  public void toggleStatus() {
    status = status.equals("open") ? "closed" : "open";
  }

  public void startTimer() {
    pendingTimerCount++;
    Tenure.scheduleEvent(Duration.ofSeconds(1), Tenure.getRef(this), Cabinet::endTimer);
  }

  public void endTimer() {
    pendingTimerCount--;
  }

  public int getPendingTimerCount() {
    return pendingTimerCount;
  }

  public void publishDocument(int byteCount) {
    Tenure.publish(TOPIC, id, new byte[byteCount]);
  }
}
