package dev.tenure.server.jvm;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.client.TenureClient;
import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.node.Node;
import dev.tenure.core.replication.ReplicationHost;
import dev.tenure.core.shard.ShardLeader;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.value.ValueCodec;
import dev.tenure.transport.EventLoop;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EagerCompilationIT {
  @Test
  void everyModuleOfTheInstalledRuntimeIsInitialized() throws IOException {
    List<String> names;
    try (Stream<Path> jars =
        Files.list(Path.of(System.getProperty("tenure.home"), "tenure-server/target/lib"))) {
      names =
          EagerCompilation.listRuntimeClasses(
              jars.map(Path::toString).collect(joining(File.pathSeparator)));
    }

    assertThat(names)
        .containsAll(
            Stream.of(
                    Context.class,
                    ByteReader.class,
                    ValueCodec.class,
                    UnitStore.class,
                    ReplicationHost.class,
                    ShardLeader.class,
                    Node.class,
                    EventLoop.class)
                .map(Class::getName)
                .toList())
        .doesNotContain(TenureClient.class.getName());
  }
}
