package dev.tenure.server.local;

import dev.tenure.transport.ClusterDescriptor.NodeEntry;
import dev.tenure.transport.PrivateFiles;
import dev.tenure.transport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * How a local cluster's directory relates to the one that its descriptor records. A copy has the
 * original's cluster id and ports, so only different tokens keep their processes apart.
 */
enum Relocation {
  NONE,
  /** The recorded directory is absent. Another copy of it may exist elsewhere. */
  MOVED,
  /** The recorded directory exists, and is another one. */
  COPIED;

  static Relocation detectRelocation(NodeEntry entry, Path clusterDirectory) throws IOException {
    Path dataDirectory = entry.dataDirectory();
    if (dataDirectory == null) {
      return NONE;
    }
    Path recordedDirectory = Objects.requireNonNull(dataDirectory.toAbsolutePath().getParent());
    if (!PrivateFiles.isPresent(recordedDirectory)) {
      return MOVED;
    }
    return Files.isSameFile(recordedDirectory, clusterDirectory) ? NONE : COPIED;
  }

  /** Returns the roles that need a new token. A moved cluster keeps its clients. */
  List<Role> listRolesToRotate() {
    return switch (this) {
      case NONE -> List.of();
      case MOVED -> List.of(Role.NODE);
      case COPIED -> List.of(Role.values());
    };
  }
}
