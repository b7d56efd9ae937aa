package dev.tenure.system.data;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Internal;
import dev.tenure.Tenure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A context that owns others of its class, some of them jointly. */
@Context
public class Folder {
  @Id private final String id;
  private final Map<String, Folder> children = new HashMap<>();
  private final Shortcuts shortcuts = new Shortcuts();
  private int visitCount;

  /** A mutable value that holds members. */
  public static class Shortcuts {
    final List<Folder> folders = new ArrayList<>();
  }

  /** A subclass. */
  @Context
  public static class Archive extends Folder {
    public Archive(String id) {
      super(id);
    }
  }

  public Folder(String id) {
    this.id = id;
  }

  /** Creates the children {@code prefix + index}, of which every tenth is an archive. */
  public void addChildren(String prefix, int count) {
    for (int index = 0; index < count; index++) {
      String childId = prefix + index;
      children.put(childId, index % 10 == 9 ? new Archive(childId) : new Folder(childId));
    }
  }

  public void adoptChild(Folder child) {
    children.put(child.id, child);
  }

  public void addShortcut(Folder folder) {
    shortcuts.folders.add(folder);
  }

  public void releaseChild(String childId) {
    children.remove(childId);
  }

  public void deleteChild(String childId) {
    Tenure.deleteContext(children.remove(childId));
  }

  /** Returns whether {@code probedId} can still be found. */
  public boolean deleteSubtree(String childId, String probedId) {
    Tenure.deleteContextRecursively(children.remove(childId));
    return Tenure.findContext(Folder.class, probedId).isPresent();
  }

  public void deleteOtherSubtree(Folder other) {
    Tenure.deleteContextRecursively(other);
  }

  public void replaceShortcutsAndDeleteSelf(Folder folder) {
    shortcuts.folders.set(0, folder);
    Tenure.deleteContextRecursively(this);
  }

  public void deleteChildWithoutShortcutsAndSelf(String childId) {
    Folder child = children.get(childId);
    child.shortcuts.folders.clear();
    Tenure.deleteContext(child);
    Tenure.deleteContextRecursively(this);
  }

  @Internal
  public void countVisit() {
    visitCount++;
  }

  public void failIfArchive() {
    if (this instanceof Archive) {
      throw new IllegalStateException("an archive");
    }
    visitCount++;
  }

  public int getVisitCount() {
    return visitCount;
  }
}
