package dev.tenure.core.value;

import org.jspecify.annotations.Nullable;

/** Formats a tree on one line, for people. */
final class TreeText implements TreeWriter {
  private final StringBuilder text = new StringBuilder();
  private boolean needsSeparator;

  @Override
  public void writeScalar(@Nullable Object scalar) {
    beginValue(scalar instanceof String ? "\"" + scalar + "\"" : String.valueOf(scalar));
    needsSeparator = true;
  }

  @Override
  public void beginList() {
    beginValue("[");
  }

  @Override
  public void endList() {
    endValue("]");
  }

  @Override
  public void beginMap() {
    beginValue("{");
  }

  @Override
  public void writeName(String name) {
    beginValue(name + ": ");
  }

  @Override
  public void endMap() {
    endValue("}");
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private void beginValue(String start) {
    text.append(needsSeparator ? ", " : "").append(start);
    needsSeparator = false;
  }

  private void endValue(String end) {
    text.append(end);
    needsSeparator = true;
  }
}
