package dev.tenure.server.cli;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Replaces a node's time zone database with a serialized map in its working directory. */
@SuppressWarnings("BanSerializableRead") // The test writes the file.
public final class ChangedZoneRulesProvider extends ZoneRulesProvider {
  static final String FILE_NAME = "zone-rules";

  private final Map<String, ZoneRules> rulesById;

  @SuppressWarnings("unchecked")
  public ChangedZoneRulesProvider() throws IOException, ClassNotFoundException {
    try (var input = new ObjectInputStream(Files.newInputStream(Path.of(FILE_NAME)))) {
      rulesById = (Map<String, ZoneRules>) input.readObject();
    }
  }

  @Override
  protected Set<String> provideZoneIds() {
    return rulesById.keySet();
  }

  @Override
  protected ZoneRules provideRules(String zoneId, boolean forCaching) {
    return rulesById.get(zoneId);
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String zoneId) {
    return new TreeMap<>(Map.of("changed", rulesById.get(zoneId)));
  }
}
