package dev.tenure.server.local;

import dev.tenure.core.environment.Address;
import dev.tenure.server.LoopCount;
import dev.tenure.server.storage.BootMarker;
import dev.tenure.server.storage.LoopDirectories;
import dev.tenure.server.warmup.WarmUp;
import dev.tenure.transport.ClusterDescriptor.NodeEntry;
import dev.tenure.transport.IterationPacer;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, and the faults that can be injected into its process. */
public final class LocalNode {

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Pattern FILE_NAME_PATTERN = Pattern.compile("node-(\\d{1,9})(\\.log)?");
  private static final int MAX_LOG_EXCERPT_BYTES = 8 << 10;

  private final Path clusterDirectory;
  private final int id;
  private final Address address;
  private final Address httpAddress;
  private volatile long pid;
  private volatile long logStartOffset;

  /** The node's process if this object started it. */
  private volatile @Nullable Process child;

  LocalNode(Path clusterDirectory, NodeEntry entry) throws IOException {
    this.clusterDirectory = clusterDirectory;
    this.id = entry.id();
    this.address = entry.address();
    this.httpAddress = Objects.requireNonNull(entry.httpAddress(), "http_address");
    // The descriptor in a copy of a cluster's directory names the processes of the original.
    this.pid =
        Relocation.detectRelocation(entry, clusterDirectory) == Relocation.NONE ? entry.pid() : 0;
  }

  /** Returns the id of the node whose data directory or log file {@code file} is, if any. */
  static OptionalInt parseId(Path file) {
    Matcher matcher = FILE_NAME_PATTERN.matcher(String.valueOf(file.getFileName()));
    return matcher.matches()
        ? OptionalInt.of(Integer.parseInt(matcher.group(1)))
        : OptionalInt.empty();
  }

  public int getId() {
    return id;
  }

  public Address getAddress() {
    return address;
  }

  public Address getHttpAddress() {
    return httpAddress;
  }

  public long getPid() {
    return pid;
  }

  public Path getDataDirectory() {
    return clusterDirectory.resolve("node-" + id);
  }

  /** Returns the file with the output of all the node's processes so far. */
  public Path getLogFile() {
    return clusterDirectory.resolve("node-" + id + ".log");
  }

  /** Returns whether the process exists. It may be paused. */
  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Sends SIGKILL and waits for the process to end. */
  public void kill() {
    requestKill();
    if (!awaitExit(System.nanoTime() + KILL_TIMEOUT.toNanos())) {
      throw new IllegalStateException(this + " still runs " + KILL_TIMEOUT + " after SIGKILL");
    }
  }

  /** Sends SIGSTOP. */
  public void pause() throws IOException {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() throws IOException {
    sendSignal("CONT");
  }

  /** Kills the node and deletes its boot marker, as a reboot does. Unsynced writes survive. */
  public void simulateReboot() throws IOException {
    kill();
    BootMarker.delete(address);
  }

  /** Kills the node and deletes its data directory. */
  public void wipeData() throws IOException {
    kill();
    if (Files.exists(getDataDirectory())) {
      try (Stream<Path> files = Files.walk(getDataDirectory())) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  @Override
  public String toString() {
    return "node " + id + " (" + address + ")";
  }

  boolean hasClusterMap() throws IOException {
    return LoopDirectories.hasMap(getDataDirectory());
  }

  NodeEntry toEntry() {
    return new NodeEntry(id, address, httpAddress, pid, getDataDirectory());
  }

  /** Runs {@code tenure node} with this node's own arguments and {@code clusterArguments}. */
  void launchProcess(LaunchSettings settings, JvmSizing sizing, List<String> clusterArguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (settings.isDetached()) {
      command.add("nohup");
    }
    command.addAll(List.of(getLauncher().toString(), "node", getAddressArgument()));
    command.addAll(List.of("--http=" + httpAddress, "--data=" + getDataDirectory()));
    command.addAll(clusterArguments);
    settings.nodeOptions().forEach((name, value) -> command.add(name + "=" + value));
    if (!settings.isDetached()) {
      command.add("--exit-on-stdin-close");
    }
    File logFile = getLogFile().toFile();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(clusterDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile));
    setJvmEnvironment(builder.environment(), sizing, settings);
    logStartOffset = logFile.length();
    Process process = builder.start();
    child = process;
    pid = process.pid();
  }

  void requestStop() {
    findProcess().ifPresent(ProcessHandle::destroy);
  }

  void requestKill() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Returns whether the process has ended by {@code deadlineNs}. */
  boolean awaitExit(long deadlineNs) {
    while (isRunning() && System.nanoTime() - deadlineNs < 0) {
      LockSupport.parkNanos(EXIT_POLL_INTERVAL.toNanos());
    }
    return !isRunning();
  }

  /** Returns the end of the output of the most recent process. */
  String readLogExcerpt() throws IOException {
    try (InputStream log = Files.newInputStream(getLogFile())) {
      log.skipNBytes(Math.max(logStartOffset, Files.size(getLogFile()) - MAX_LOG_EXCERPT_BYTES));
      return new String(log.readAllBytes(), StandardCharsets.UTF_8).strip();
    }
  }

  /** A recorded pid may have been reused, so the process must also have this node's address. */
  private Optional<ProcessHandle> findProcess() {
    Process process = child;
    if (process != null) {
      return process.isAlive() ? Optional.of(process.toHandle()) : Optional.empty();
    }
    String argument = " " + getAddressArgument() + " ";
    return ProcessHandle.of(pid)
        .filter(handle -> handle.info().commandLine().orElse("").contains(argument));
  }

  private String getAddressArgument() {
    return "--address=" + address;
  }

  private void sendSignal(String signal) throws IOException {
    ProcessBuilder kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid);
    if (!isRunning() || kill.start().onExit().join().exitValue() != 0) {
      throw new IOException("cannot send SIG" + signal + " to " + this + ": it is not running");
    }
  }

  /** Later options override earlier ones: the sizing, the inherited environment, the settings. */
  private static void setJvmEnvironment(
      Map<String, String> environment, JvmSizing sizing, LaunchSettings settings) {
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.putIfAbsent("TENURE_JVM_PROFILE", sizing.profile());
    environment.putIfAbsent("TENURE_MAX_HEAP_MIB", Long.toString(sizing.maxHeapMib()));

    environment.putIfAbsent(LoopCount.CORE_COUNT_VARIABLE, Integer.toString(sizing.coreCount()));
    String inheritedOptions = environment.getOrDefault("TENURE_JAVA_OPTIONS", "");
    // Nodes that end with their parent, as in a test, are too short-lived to gain from a warm-up.
    String warmUpOption = settings.isDetached() ? "" : "-D" + WarmUp.EVENT_COUNT_PROPERTY + "=0";
    String pacingOption =
        "-D" + IterationPacer.MIN_DURATION_PROPERTY + "=" + sizing.minIterationUs();
    environment.put(
        "TENURE_JAVA_OPTIONS",
        String.join(
            " ",
            warmUpOption,
            pacingOption,
            inheritedOptions,
            String.join(" ", settings.jvmOptions())));
  }

  private static Path getLauncher() {
    String home = System.getProperty("tenure.home");
    if (home == null) {
      throw new IllegalStateException(
          "the system property tenure.home must name the directory that contains bin/tenure");
    }
    return Path.of(home, "bin", "tenure").toAbsolutePath();
  }
}
