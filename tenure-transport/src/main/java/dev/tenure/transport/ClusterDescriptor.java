package dev.tenure.transport;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.ClusterMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The content of {@code cluster.json}: how to reach a cluster. Only {@code credentials} and the
 * {@code address} of one or more nodes are required. Relative paths start at the file's directory.
 *
 * @param clusterId {@link ClusterMap#NO_CLUSTER} if the file names no cluster
 */
public record ClusterDescriptor(List<NodeEntry> nodes, Path credentialsDirectory, long clusterId) {
  public static final String FILE_NAME = "cluster.json";

  private static final int FORMAT_VERSION = 2;
  private static final String CLUSTER_ID_KEY = "cluster_id";

  /**
   * One node.
   *
   * @param pid the node's most recent process on this machine, or 0 if it is not known
   */
  public record NodeEntry(
      int id,
      Address address,
      @Nullable Address httpAddress,
      long pid,
      @Nullable Path dataDirectory) {}

  public ClusterDescriptor {
    nodes = List.copyOf(nodes);
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("'nodes' must list at least one node");
    }
  }

  /**
   * Reads a descriptor file.
   *
   * @throws UncheckedIOException if it cannot be read
   * @throws IllegalArgumentException if its content is invalid
   */
  public static ClusterDescriptor read(Path file) {
    try {
      return parseDescriptor(
          JsonMapper.shared().readTree(Files.readAllBytes(file)), file.toAbsolutePath());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the cluster descriptor " + file + ": " + e, e);
    } catch (JacksonException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          file + " is not a valid cluster descriptor: " + e.getMessage(), e);
    }
  }

  /**
   * Adds {@code clusterId} to the descriptor in {@code file}, atomically. The file keeps its other
   * content, its owner and its permissions.
   */
  public static void writeClusterId(Path file, long clusterId) throws IOException {
    Path target = file.toRealPath();
    if (!Files.isWritable(target)) {
      throw new AccessDeniedException(target.toString());
    }
    ObjectNode root = (ObjectNode) JsonMapper.shared().readTree(Files.readAllBytes(target));
    root.put("version", FORMAT_VERSION).put(CLUSTER_ID_KEY, ClusterMap.formatClusterId(clusterId));
    Path copy = target.resolveSibling("." + UUID.randomUUID() + ".tmp");
    Files.copy(target, copy, StandardCopyOption.COPY_ATTRIBUTES);
    Files.writeString(
        copy,
        root.toPrettyString() + "\n",
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(copy, target, StandardCopyOption.ATOMIC_MOVE);
  }

  public List<Address> getAddresses() {
    return nodes.stream().map(NodeEntry::address).toList();
  }

  public Credentials loadCredentials(Role role) {
    return Credentials.load(credentialsDirectory, role);
  }

  /** Returns the client's credentials, or the administrator's if the directory has only those. */
  public Credentials loadEventCredentials() {
    return Credentials.loadForEvents(credentialsDirectory);
  }

  /** Replaces {@code file} atomically. */
  public void write(Path file) throws IOException {
    ObjectNode root = JsonMapper.shared().createObjectNode();
    root.put("version", FORMAT_VERSION).put("credentials", credentialsDirectory.toString());
    if (clusterId != ClusterMap.NO_CLUSTER) {
      root.put(CLUSTER_ID_KEY, ClusterMap.formatClusterId(clusterId));
    }
    ArrayNode entries = root.putArray("nodes");
    for (NodeEntry node : nodes) {
      ObjectNode entry = entries.addObject();
      entry.put("id", node.id()).put("address", node.address().toString()).put("pid", node.pid());
      if (node.httpAddress() != null) {
        entry.put("http_address", node.httpAddress().toString());
      }
      if (node.dataDirectory() != null) {
        entry.put("data_directory", node.dataDirectory().toString());
      }
    }
    PrivateFiles.replaceFile(file, root.toPrettyString() + "\n");
  }

  private static ClusterDescriptor parseDescriptor(JsonNode root, Path file) {
    int version = root.path("version").asInt(FORMAT_VERSION);
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "expected version 1 to " + FORMAT_VERSION + ", got " + version);
    }
    List<NodeEntry> nodes = new ArrayList<>();
    for (JsonNode entry : root.required("nodes")) {
      JsonNode httpAddress = entry.path("http_address");
      JsonNode dataDirectory = entry.path("data_directory");
      nodes.add(
          new NodeEntry(
              entry.path("id").asInt(nodes.size()),
              Address.parse(entry.required("address").asString()),
              httpAddress.isString() ? Address.parse(httpAddress.asString()) : null,
              entry.path("pid").asLong(0),
              dataDirectory.isString() ? file.resolveSibling(dataDirectory.asString()) : null));
    }
    return new ClusterDescriptor(
        nodes,
        file.resolveSibling(root.required("credentials").asString()),
        parseClusterId(root.path(CLUSTER_ID_KEY)));
  }

  private static long parseClusterId(JsonNode value) {
    if (value.isMissingNode()) {
      return ClusterMap.NO_CLUSTER;
    }
    if (!value.isString() || !value.asString().matches("\\p{XDigit}{16}")) {
      throw new IllegalArgumentException(
          "expected a string of 16 hexadecimal digits as '" + CLUSTER_ID_KEY + "', got " + value);
    }
    return HexFormat.fromHexDigitsToLong(value.asString());
  }
}
