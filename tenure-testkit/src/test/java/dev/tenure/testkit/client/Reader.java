package dev.tenure.testkit.client;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Indexed;
import dev.tenure.Ref;
import dev.tenure.RolesAllowed;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.List;

@Context
public class Reader {
  @Context
  @RolesAllowed("librarian")
  public static class Child extends Reader {
    public Child(String id, String email) {
      super(id, email);
    }
  }

  @Id private final String id;

  @Indexed(unique = true)
  private String email;

  @Indexed private long branch;
  private final List<Reader> dependents = new ArrayList<>();

  public Reader(String id, String email) {
    this.email = email;
    this.id = id;
    if (id.equals("invalid")) {
      var _ = Tenure.findContexts(Reader.class, "email", email).getFirst();
      throw new IllegalArgumentException("invalid id");
    }
  }

  public String getEmail() {
    return email;
  }

  public void setEmail(String newEmail) {
    email = newEmail;
  }

  public void swapEmails(Reader other) {
    String previous = email;
    email = other.email;
    other.email = previous;
  }

  public long addToBranch(int amount) {
    return branch += amount;
  }

  public void addDependent(String dependentId, String dependentEmail) {
    try {
      dependents.add(new Reader(dependentId, dependentEmail));
    } catch (IllegalArgumentException _) {
      // The event goes on without the dependent.
    }
  }

  /** Returns the holders of the old and the new address, as this event sees them. */
  public List<List<Ref<Reader>>> changeEmailAndFind(String newEmail) {
    String previous = email;
    email = "temporary-" + id;
    var _ = Tenure.findContexts(Reader.class, "email", email).getFirst();
    email = newEmail;
    return List.of(
        Tenure.findContexts(Reader.class, "email", previous),
        Tenure.findContexts(Reader.class, "email", newEmail));
  }

  /** Returns how many readers have the final branch, as this event sees them. */
  public int addBranchSizeTwice() {
    branch += Tenure.findContexts(Reader.class, "branch", branch).size();
    branch += Tenure.findContexts(Reader.class, "branch", branch).size();
    return Tenure.findContexts(Reader.class, "branch", 2).size();
  }

  /** Tries each of {@code count} addresses twice. */
  public int addMissingDependents(int count) {
    for (int index = 0; index < 2 * count; index++) {
      String address = "m" + index % count;
      if (Tenure.findContexts(Reader.class, "email", address).isEmpty()) {
        dependents.add(new Reader(address, address));
      }
    }
    return dependents.size();
  }

  public void deleteRecursively() {
    Tenure.deleteContextRecursively(this);
  }
}
