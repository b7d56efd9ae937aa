package dev.tenure.examples.registration;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Sorts ids by code point, which differs from {@link String#compareTo} above U+FFFF. */
final class Ids {
  private Ids() {}

  static List<String> sortIds(Collection<String> ids) {
    List<String> sorted = new ArrayList<>(ids);
    sorted.sort(Ids::compareCodePoints);
    return sorted;
  }

  private static int compareCodePoints(String first, String second) {
    int commonLength = Math.min(first.length(), second.length());
    for (int index = 0; index < commonLength; index++) {
      if (first.charAt(index) != second.charAt(index)) {
        return Integer.compare(first.codePointAt(index), second.codePointAt(index));
      }
    }
    return Integer.compare(first.length(), second.length());
  }
}
