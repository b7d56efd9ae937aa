package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.server.TestApplication;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimeZoneRulesIT {
  private static final String CHANGED_ZONE = "Europe/Paris";
  private static final ZoneOffset CHANGED_OFFSET = ZoneOffset.ofHours(5);

  @TempDir Path directory;

  @Test
  void nodesWithOtherRulesRefuseTheChangedZoneUntilADeployment() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 3)) {
      TestApplication.writeJar(directory, List.of(ZoneCalendar.class));
      cluster.foundCluster();
      cluster.awaitHealth();
      Ref<ZoneCalendar> calendar;
      ZonedDateTime slot;
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        calendar = client.create(ZoneCalendar::new, "calendar");
        slot = client.call(calendar, ZoneCalendar::addSlot, CHANGED_ZONE);
      }
      assertThat(slot.getOffset()).isEqualTo(ZoneOffset.ofHours(2));

      Map<String, String> options = writeChangedRules();
      for (int index = 0; index < 3; index++) {
        cluster.startNode(index, options);
      }
      cluster.awaitHealth();
      try (TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
        assertThatThrownBy(() -> client.call(calendar, ZoneCalendar::addSlot, CHANGED_ZONE))
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining("other rules for time zone " + CHANGED_ZONE);
        assertThat(client.call(calendar, ZoneCalendar::hasSlot, slot)).isTrue();
        assertThat(client.call(calendar, ZoneCalendar::addSlot, "America/New_York").getOffset())
            .isEqualTo(ZoneOffset.ofHours(-4));
        assertThatThrownBy(() -> client.call(calendar, ZoneCalendar::getCurrencyCode, "JP"))
            .isInstanceOf(RefusedException.class)
            .hasMessageContaining("other rules for currency of JP");
        assertThat(client.call(calendar, ZoneCalendar::getCurrencyCode, "US")).isEqualTo("USD");
        assertThat(cluster.runCommand(1, "status --check")).contains("other time zone rules");

        assertThat(cluster.runCommand(0, "deploy --app application.jar")).contains("version 2");
        assertThat(client.call(calendar, ZoneCalendar::addSlot, CHANGED_ZONE).getOffset())
            .isEqualTo(CHANGED_OFFSET);
        assertThat(client.call(calendar, ZoneCalendar::getCurrencyCode, "JP")).isEqualTo("JPZ");
        assertThat(client.call(calendar, ZoneCalendar::hasSlot, slot)).isTrue();
        cluster.awaitHealth();
      }
    }
  }

  /** Returns the JVM options of a node with other rules for {@link #CHANGED_ZONE} and Japan. */
  private Map<String, String> writeChangedRules() throws IOException {
    Map<String, ZoneRules> rulesById = new HashMap<>();
    ZoneId.getAvailableZoneIds().forEach(id -> rulesById.put(id, ZoneId.of(id).getRules()));
    rulesById.put(CHANGED_ZONE, CHANGED_OFFSET.getRules());
    Path rulesFile = directory.resolve(ChangedZoneRulesProvider.FILE_NAME);
    try (var output = new ObjectOutputStream(Files.newOutputStream(rulesFile))) {
      output.writeObject(rulesById);
    }
    String className = ChangedZoneRulesProvider.class.getName();
    String fileName = className.replace('.', '/') + ".class";
    Path classDirectory = directory.resolve("provider");
    Files.createDirectories(classDirectory.resolve(fileName).getParent());
    try (InputStream input = getClass().getResourceAsStream("/" + fileName)) {
      Files.copy(input, classDirectory.resolve(fileName));
    }
    Path currencyFile = Files.writeString(directory.resolve("currencies"), "JP=JPZ,998,0");
    return Map.of(
        "-Djava.util.currency.data",
        currencyFile.toString(),
        "-Xshare:auto",
        "",
        "-Xbootclasspath/a:" + classDirectory,
        "",
        "-Duser.timezone",
        "UTC",
        "-Djava.time.zone.DefaultZoneRulesProvider",
        className);
  }
}
