package dev.tenure.chaos.application;

import dev.tenure.Context;
import dev.tenure.Id;

/** A context that every write takes exclusively, and that counts its writes. */
@Context
public class Cell {
  @Id private final String id;
  private String lastWriter = "";
  private int writeCount;

  public Cell(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public String getLastWriter() {
    return lastWriter;
  }

  public int getWriteCount() {
    return writeCount;
  }

  public void recordWrite(String writer) {
    lastWriter = writer;
    writeCount++;
  }
}
