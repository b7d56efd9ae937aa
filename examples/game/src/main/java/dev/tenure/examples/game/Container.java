package dev.tenure.examples.game;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A context that owns items: a room, a player or a bag. */
public interface Container {
  String getId();

  Set<Item> getItems();

  /** Returns the path of everything beneath this container, starting with its own id. */
  default List<String> listPaths() {
    List<String> paths = new ArrayList<>();
    for (Item item : getItems()) {
      paths.add(getId() + "/" + item.getId());
      if (item instanceof Container nested) {
        nested.listPaths().forEach(path -> paths.add(getId() + "/" + path));
      }
    }
    return paths;
  }
}
