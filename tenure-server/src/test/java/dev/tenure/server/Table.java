package dev.tenure.server;

import dev.tenure.Context;
import dev.tenure.Id;

/** A concrete generic context whose subclasses give its method different parameter types. */
@Context
public class Table<K> {
  @Id final String id;

  public Table(String id) {
    this.id = id;
  }

  public String describeKey(K key) {
    return key.getClass().getSimpleName() + " " + key;
  }

  /** Has {@code Long} keys. */
  public static class Users extends Table<Long> {
    public Users(String id) {
      super(id);
    }
  }

  /** Has {@code Integer} keys. */
  public static class Products extends Table<Integer> {
    public Products(String id) {
      super(id);
    }
  }
}
