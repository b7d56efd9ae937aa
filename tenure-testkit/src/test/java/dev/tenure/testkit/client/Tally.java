package dev.tenure.testkit.client;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.List;

@Context
public class Tally {
  @Id private final String id;
  private final List<Tally> members = new ArrayList<>();
  private long count;
  private String label = "";

  public Tally(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public long addCount(long amount) {
    return count += amount;
  }

  public void addMember(Tally member) {
    members.add(member);
  }

  public void transferCount(int fromIndex, int toIndex) {
    members.get(fromIndex).addCount(-1);
    members.get(toIndex).addCount(1);
    count++;
  }

  public void setLabel(String newLabel) {
    label = newLabel;
  }

  public String repeatLabel(int repetitionCount) {
    return label.repeat(repetitionCount);
  }

  public long getTotal() {
    long total = count;
    for (Tally member : members) {
      total += member.getTotal();
    }
    return total;
  }

  public List<Long> listCounts() {
    List<Long> counts = new ArrayList<>(List.of(count));
    members.forEach(member -> counts.add(member.getTotal()));
    return counts;
  }

  public void delete() {
    Tenure.deleteContext(this);
  }
}
