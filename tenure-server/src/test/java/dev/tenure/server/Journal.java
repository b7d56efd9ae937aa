package dev.tenure.server;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.Collections;
import java.util.List;

/** Returns results of any size. */
@Context
public class Journal {
  @Id private final String id;

  public Journal(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public List<String> listLines(int lineCount) {
    return Collections.nCopies(lineCount, "line");
  }
}
