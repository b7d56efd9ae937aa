package dev.tenure.benchmarks.attribution;

import static dev.tenure.client.TenureClient.asContext;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.benchmarks.bank.Account;
import dev.tenure.benchmarks.bank.Bank;
import dev.tenure.benchmarks.harness.RunClock;
import dev.tenure.client.TenureClient;
import dev.tenure.core.map.PlacementPolicy;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import jdk.jfr.Configuration;
import jdk.jfr.Recording;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlightRecordsTest {
  @Test
  void settingsRecordALogWriteAndACollection(@TempDir Path directory) throws Exception {
    Map<String, String> settings = readSettings();
    settings.put("jdk.FileWrite#threshold", "0 ms");
    Path file = directory.resolve("node.jfr");
    try (Recording recording = new Recording(settings);
        FileChannel log = FileChannel.open(directory.resolve("log"), CREATE, WRITE, DSYNC)) {
      recording.start();
      FutureTask<Integer> write = new FutureTask<>(() -> log.write(ByteBuffer.allocate(1), 0));
      Thread.ofPlatform().name("tenure-log").start(write);
      write.get();
      System.gc();
      recording.stop();
      recording.dump(file);
    }

    assertThat(readRecords(file).stalls)
        .extracting(Stall::cause)
        .containsOnlyOnce(Cause.SYNC)
        .contains(Cause.COLLECTION);
  }

  @Test
  void settingsRecordFetches(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("node.jfr");
    try (Recording recording = new Recording(readSettings())) {
      recording.start();
      TenureClient client =
          SimulatedCluster.builder(ApplicationLoader.loadClasses(Bank.class))
              .configureNodes(config -> config.setPlacement(PlacementPolicy.SCATTER))
              .start()
              .getClient();
      List<Account> accounts =
          IntStream.range(0, 10)
              .mapToObj(index -> asContext(client.create(Account::new, "a" + index, 0L)))
              .toList();
      client.call(client.create(Bank::new, "bank"), Bank::adoptAccounts, accounts);
      recording.stop();
      recording.dump(file);
    }

    assertThat(readRecords(file).fetchCountsBySecond).isNotEmpty();
  }

  private static Map<String, String> readSettings() throws IOException, ParseException {
    try (Reader reader =
        new InputStreamReader(Profiler.class.getResourceAsStream("attribution.jfc"), UTF_8)) {
      return new HashMap<>(Configuration.create(reader).getSettings());
    }
  }

  private static FlightRecords readRecords(Path file) throws IOException {
    FlightRecords records =
        new FlightRecords(new RunClock(Instant.EPOCH, Instant.now().plusSeconds(60)));
    records.readRecording("node-0", file);
    return records;
  }
}
