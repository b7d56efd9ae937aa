package dev.tenure.system.disk;

import dev.tenure.Context;
import dev.tenure.Id;

/** A context with one large value. */
@Context
public class Document {
  @Id final String id;
  String text = "";

  public Document(String id) {
    this.id = id;
  }

  public int replaceText(int length) {
    text = "x".repeat(length);
    return text.length();
  }
}
