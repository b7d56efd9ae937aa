package dev.tenure.server.jvm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.server.TestApplication;
import dev.tenure.server.local.LaunchSettings;
import dev.tenure.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompiledExceptionIT {
  @TempDir Path directory;

  @Test
  void exceptionFromOptimizedCodeKeepsItsMessage() throws IOException {
    LaunchSettings settings =
        LaunchSettings.of(1, TestApplication.writeJar(directory, List.of(Divider.class)))
            .withJvmOption("-Xbatch")
            .withJvmOption("-XX:CompileCommand=compileonly,*Divider::divideNumbers")
            .withJvmOption("-XX:CompileCommand=CompileThresholdScaling,*Divider::*,0.001");
    try (LocalCluster cluster = LocalCluster.start(directory, settings);
        TenureClient client = TenureClient.connect(cluster.getDescriptorFile())) {
      Ref<Divider> divider = client.create(Divider::new, "divider");
      for (int index = 0; index < 200; index++) {
        assertThat(client.call(divider, Divider::divideNumbers, 2 * index, 2)).isEqualTo(index);
      }

      assertThatThrownBy(() -> client.call(divider, Divider::divideNumbers, 1, 0))
          .isInstanceOf(ArithmeticException.class)
          .hasMessage("/ by zero");
    }
  }
}
