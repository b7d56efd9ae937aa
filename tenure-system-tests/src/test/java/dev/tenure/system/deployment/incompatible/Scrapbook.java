package dev.tenure.system.deployment.incompatible;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.StoredAs;
import java.util.HashSet;
import java.util.Set;

/** A version that cannot read the state of the others. */
@Context
@StoredAs("dev.tenure.system.deployment.first.Journal")
public class Scrapbook {
  @Id final String id;
  private final Set<String> sheets = new HashSet<>();

  public Scrapbook(String id) {
    this.id = id;
  }

  public int getSheetCount() {
    return sheets.size();
  }
}
