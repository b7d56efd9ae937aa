package dev.tenure.check.application;

/**
 * A location that holds the token of the command that last wrote it, or 0. Each cell has one of
 * every storage kind, so one checker covers all of them.
 */
public record Register(int cell, Storage storage) {
  /** How a cell stores the token. */
  public enum Storage {
    FIELD,
    MAP_ENTRY,
    /** The only element of a sorted set, which a range read finds. */
    KEY_RANGE,
    /** A field of an owned context, which each write deletes and replaces. */
    CONTEXT,
    /** A field that is written together with the cell's ownership edge to another cell. */
    EDGE
  }

  @Override
  public String toString() {
    return "c" + cell + "." + storage;
  }
}
