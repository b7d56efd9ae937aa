package dev.tenure.server.local;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import dev.tenure.server.security.CredentialsGenerator;
import dev.tenure.transport.ClusterDescriptor;
import dev.tenure.transport.ClusterDescriptor.NodeEntry;
import dev.tenure.transport.PrivateFiles;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster of real node processes on this machine's loopback interface, for {@code tenure cluster}
 * and for tests. One thread at a time may start or stop nodes.
 *
 * <p>The cluster's directory holds its descriptor, its launch settings, its credentials, and the
 * data directory and log file of each node. A later process can therefore open the same cluster.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.start(directory, LaunchSettings.of(3, jar))) {
 *   cluster.getNode(0).kill();
 *   cluster.startStoppedNodes();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  private static final String SETTINGS_FILE = "launch.json";
  private static final int MAX_SEED_COUNT = 3;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  private final Path directory;
  private final LaunchSettings settings;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private final Lock launchLock = new ReentrantLock();
  private volatile long clusterId = ClusterMap.NO_CLUSTER;

  /** How {@link #directory} relates to the one that the stored descriptor records. */
  private Relocation relocation = Relocation.NONE;

  private LocalCluster(Path directory, LaunchSettings settings) {
    this.directory = directory.toAbsolutePath().normalize();
    this.settings = settings;
  }

  /** Opens or creates the cluster in {@code directory}, and waits until all its nodes serve. */
  public static LocalCluster start(Path directory, LaunchSettings settings) throws IOException {
    LocalCluster cluster = open(directory, settings);
    try {
      cluster.startStoppedNodes();
    } catch (ReadinessProbe.NotReadyException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  /** Opens or creates the cluster in {@code directory}, and starts no process. */
  public static LocalCluster open(Path directory, LaunchSettings settings) throws IOException {
    LocalCluster cluster = new LocalCluster(directory, settings);
    if (PrivateFiles.isPresent(cluster.getDescriptorFile())) {
      ClusterDescriptor descriptor = ClusterDescriptor.read(cluster.getDescriptorFile());
      cluster.clusterId = descriptor.clusterId();
      cluster.relocation =
          Relocation.detectRelocation(descriptor.nodes().getFirst(), cluster.directory);
      for (NodeEntry entry : descriptor.nodes()) {
        cluster.nodes.add(new LocalNode(cluster.directory, entry));
      }
    } else {
      Files.createDirectories(directory);
      if (cluster.findUnusedId() > 0) {
        throw new IOException(
            "%s has the files of nodes, but no %s; put it back, or use another directory"
                .formatted(directory, ClusterDescriptor.FILE_NAME));
      }
      CredentialsGenerator.createCredentials(
          cluster.getCredentialsDirectory(),
          settings.usesTls() ? List.of(PortReservations.HOST, "localhost") : List.of());
      cluster.defineNodes(settings.initialNodeCount());
    }
    return cluster;
  }

  /** Opens the cluster in {@code directory} with the settings that it last used. */
  public static LocalCluster openExisting(Path directory) throws IOException {
    return open(directory, requireSettings(directory));
  }

  /** Returns the settings that the cluster in {@code directory} last used. */
  public static LaunchSettings requireSettings(Path directory) throws IOException {
    return readSettings(directory)
        .orElseThrow(() -> new IOException(directory + " is not the directory of a cluster"));
  }

  /** Returns the settings that the cluster in {@code directory} last used, if there is one. */
  public static Optional<LaunchSettings> readSettings(Path directory) throws IOException {
    Path file = directory.resolve(SETTINGS_FILE);
    return PrivateFiles.isPresent(file)
        ? Optional.of(JsonMapper.shared().readValue(file, LaunchSettings.class))
        : Optional.empty();
  }

  public Path getDescriptorFile() {
    return directory.resolve(ClusterDescriptor.FILE_NAME);
  }

  public Path getCredentialsDirectory() {
    return directory.resolve("credentials");
  }

  public ClusterDescriptor getDescriptor() {
    return new ClusterDescriptor(
        nodes.stream().map(LocalNode::toEntry).toList(), getCredentialsDirectory(), clusterId);
  }

  /** Returns every node, running or not, in ascending order of their ids. */
  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  public LocalNode getNode(int id) {
    return nodes.stream()
        .filter(node -> node.getId() == id)
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("no node has the id " + id));
  }

  public LocalNode getNode(Address address) {
    return nodes.stream()
        .filter(node -> node.getAddress().sharesProcessWith(address))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("no node has the address " + address));
  }

  /** Assigns ids and addresses to {@code count} further nodes, without starting them. */
  public List<LocalNode> defineNodes(int count) throws IOException {
    int firstId = findUnusedId();
    for (int index = 0; index < count; index++) {
      Address address = PortReservations.reserveAddress(directory);
      Address httpAddress = PortReservations.reserveAddress(directory);
      nodes.add(
          new LocalNode(directory, new NodeEntry(firstId + index, address, httpAddress, 0, null)));
    }
    saveConfiguration();
    return getNodes().subList(nodes.size() - count, nodes.size());
  }

  /** Starts {@code count} new nodes, and waits until they have joined the cluster. */
  public List<LocalNode> addNodes(int count) throws IOException {
    List<LocalNode> newNodes = defineNodes(count);
    startNodes(newNodes);
    return newNodes;
  }

  /** Starts every node that is not running, waits until those serve, and returns them. */
  public List<LocalNode> startStoppedNodes() throws IOException {
    List<LocalNode> stoppedNodes = nodes.stream().filter(node -> !node.isRunning()).toList();
    startNodes(stoppedNodes);
    return stoppedNodes;
  }

  /** Waits until every node serves, including those that an earlier process launched. */
  public void awaitAllNodes() throws IOException {
    ReadinessProbe.awaitNodes(getDescriptor(), getNodes(), ReadinessProbe.PROGRESS_TIMEOUT);
  }

  /** Waits until the nodes have ended their warm-up, or for {@code timeout}. */
  public void awaitWarmUp(Duration timeout) {
    ReadinessProbe.awaitWarmUp(getDescriptor(), timeout);
  }

  /** Starts a stopped node and waits until it serves. */
  public void startNode(LocalNode node) throws IOException {
    startNodes(List.of(node));
  }

  /** Starts stopped nodes without waiting, for when they may be unable to serve yet. */
  public void launchNodes(List<LocalNode> stoppedNodes) throws IOException {
    JvmSizing sizing = JvmSizing.chooseForThisMachine(nodes.size());
    launchLock.lock();
    try {
      startProcesses(stoppedNodes, sizing);
    } finally {
      launchLock.unlock();
    }
  }

  /**
   * Waits until the descriptor names every launched process, and blocks further launches for good.
   * A process that is exiting calls it, so that it leaves no unrecorded node behind.
   */
  public void blockLaunches() {
    launchLock.lock();
  }

  private void startProcesses(List<LocalNode> stoppedNodes, JvmSizing sizing) throws IOException {
    try {
      for (LocalNode node : stoppedNodes) {
        if (node.isRunning()) {
          throw new IllegalStateException(node + " is already running");
        }
        node.launchProcess(settings, sizing, createClusterArguments(node));
      }
    } finally {
      saveConfiguration();
    }
  }

  /** Sends SIGTERM, on which the node hands over its leadership, and waits for it to end. */
  public void stopNode(LocalNode node) {
    node.requestStop();
    if (!node.awaitExit(System.nanoTime() + STOP_TIMEOUT.toNanos())) {
      node.kill();
    }
  }

  /** Sends SIGKILL to all nodes at once and waits for them. Nothing acknowledged is lost. */
  public void killAllNodes() {
    killNodes(nodes);
  }

  /** Ends every process, and keeps all files. */
  @Override
  public void close() {
    killAllNodes();
  }

  private void startNodes(List<LocalNode> stoppedNodes) throws IOException {
    startNodes(stoppedNodes, ReadinessProbe.PROGRESS_TIMEOUT);
  }

  void startNodes(List<LocalNode> stoppedNodes, Duration progressTimeout) throws IOException {
    boolean isWholeCluster = nodes.stream().noneMatch(LocalNode::isRunning);
    if (isWholeCluster && clusterId != ClusterMap.NO_CLUSTER && !hasAnyClusterMap()) {
      throw new IOException(
          "no data directory in %s holds cluster %s; put them back, or delete %s to start an empty cluster"
              .formatted(directory, ClusterMap.formatClusterId(clusterId), directory));
    }
    try {
      launchNodes(stoppedNodes);
      if (clusterId == ClusterMap.NO_CLUSTER) {
        clusterId = ReadinessProbe.awaitFounding(getDescriptor(), stoppedNodes);
        saveConfiguration();
      }
      ReadinessProbe.awaitNodes(getDescriptor(), stoppedNodes, progressTimeout);
    } catch (IOException | RuntimeException e) {
      // A recovery needs the nodes that are not ready.
      if (isWholeCluster && !(e instanceof ReadinessProbe.NotReadyException)) {
        killNodes(stoppedNodes);
      }
      throw e;
    }
  }

  private boolean hasAnyClusterMap() throws IOException {
    for (LocalNode node : nodes) {
      if (node.hasClusterMap()) {
        return true;
      }
    }
    return false;
  }

  private static void killNodes(List<LocalNode> targets) {
    targets.forEach(LocalNode::requestKill);
    targets.forEach(LocalNode::kill);
  }

  /** A node that has been taken out of the descriptor keeps its id through its files. */
  private int findUnusedId() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return 1
          + IntStream.concat(
                  nodes.stream().mapToInt(LocalNode::getId),
                  files.flatMapToInt(file -> LocalNode.parseId(file).stream()))
              .max()
              .orElse(-1);
    }
  }

  List<String> createClusterArguments(LocalNode node) throws IOException {
    List<String> arguments = new ArrayList<>();
    arguments.add("--credentials=" + getCredentialsDirectory());
    arguments.add("--seeds-are-managed");
    boolean hasGrown = nodes.getLast().getId() >= settings.initialNodeCount();
    boolean listsAllNodes =
        clusterId != ClusterMap.NO_CLUSTER && (hasGrown || !node.hasClusterMap());
    boolean isInitial = !listsAllNodes && node.getId() < settings.initialNodeCount();
    if (isInitial) {
      arguments.add("--initial-nodes=" + settings.initialNodeCount());
    }
    // The first seeds may have left the cluster, and an old disk may not know the later nodes.
    int seedCount;
    if (listsAllNodes) {
      seedCount = nodes.size();
    } else if (isInitial) {
      seedCount = Math.min(MAX_SEED_COUNT, settings.initialNodeCount());
    } else {
      seedCount = Math.max(1, nodes.indexOf(node));
    }
    arguments.add(
        nodes.stream()
            .limit(seedCount)
            .map(seed -> seed.getAddress().toString())
            .collect(Collectors.joining(",", "--seeds=", "")));
    return arguments;
  }

  /** Writes the descriptor and the launch settings, and new tokens after a {@link Relocation}. */
  public void saveConfiguration() throws IOException {
    for (Role role : relocation.listRolesToRotate()) {
      CredentialsGenerator.replaceToken(getCredentialsDirectory(), role);
    }
    relocation = Relocation.NONE;
    getDescriptor().write(getDescriptorFile());
    PrivateFiles.replaceFile(
        directory.resolve(SETTINGS_FILE), JsonMapper.shared().writeValueAsString(settings));
  }
}
