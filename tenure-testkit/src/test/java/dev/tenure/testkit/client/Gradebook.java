package dev.tenure.testkit.client;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.RolesAllowed;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.List;

@Context
public class Gradebook {
  /** Restricts the methods that it inherits. */
  @Context
  @RolesAllowed("dean")
  public static class Sealed extends Gradebook {
    public Sealed(String id) {
      super(id);
    }
  }

  @Id private final String id;
  private final List<String> authors = new ArrayList<>();
  private int viewCount;

  public Gradebook(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  @RolesAllowed({"teacher", "dean"})
  public void addGrade() {
    authors.add(Tenure.getCaller().orElse("nobody"));
  }

  @RolesAllowed({})
  public void clearGrades() {
    authors.clear();
  }

  public void addGradeLater() {
    Tenure.sendEvent(Tenure.getRef(this), Gradebook::addGrade);
  }

  public void addGradeTo(Gradebook other) {
    other.addGrade();
  }

  public void countView() {
    viewCount++;
  }

  public void publishId() {
    Tenure.publish("grades", id, id);
  }

  public List<String> listAuthors() {
    return List.copyOf(authors);
  }

  public int getViewCount() {
    return viewCount;
  }
}
