package dev.tenure.system.model;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * The versions that a seed can deploy. A compilation costs more than a seed, so consecutive seeds
 * share a <em>family</em> of related versions. Thread-safe.
 */
final class VersionCatalog {
  private static final int SEEDS_PER_FAMILY = 200;
  private static final int FAMILY_SIZE = 20;
  private static final int MAX_CHANGE_COUNT = 5;

  private final Path directory;
  private final Map<VersionTraits, Version> versionsByTraits = new ConcurrentHashMap<>();

  VersionCatalog(Path directory) {
    this.directory = directory;
  }

  /** Returns the family of {@code seed}, in which each version derives from an earlier one. */
  static List<VersionTraits> listFamily(long seed) {
    RandomGenerator random = new SplittableRandom(Math.floorDiv(seed, SEEDS_PER_FAMILY));
    List<VersionTraits> family = new ArrayList<>(List.of(VersionTraits.drawInitial(random)));
    List<UnaryOperator<VersionTraits>> changes = new ArrayList<>();
    while (family.size() < FAMILY_SIZE) {
      VersionTraits traits = family.get(random.nextInt(family.size()));
      for (int count = random.nextInt(MAX_CHANGE_COUNT); count >= 0; count--) {
        if (changes.isEmpty()) {
          changes.addAll(VersionTraits.listChanges(random));
        }
        traits = changes.remove(random.nextInt(changes.size())).apply(traits);
      }
      if (!family.contains(traits)) {
        family.add(traits);
      }
    }
    return family;
  }

  Version getVersion(VersionTraits traits) {
    return versionsByTraits.computeIfAbsent(traits, _ -> Version.compileVersion(traits, directory));
  }
}
