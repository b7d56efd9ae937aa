package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.server.TestApplication;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first version has to pass the checks of a deployment, and an existing cluster does not. */
class FoundingCheckIT {
  @Context
  public static class Login {
    @Id private final String id;
    transient String secret = "";

    public Login(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }
  }

  @TempDir Path directory;

  @Test
  void transientFieldNeedsConfirmationOnlyAtTheFounding() throws Exception {
    try (ManualCluster cluster = new ManualCluster(directory, 1)) {
      TestApplication.writeJar(directory, List.of(Login.class, FoundingCheckIT.class));
      cluster.writeDescriptor(cluster.addresses);
      cluster.startAllNodes();

      assertThat(Launcher.runCommand(directory, 1, "check application.jar"))
          .contains("Login.secret", "--drop transient");
      assertThat(Launcher.runCommand(directory, 0, "check application.jar --drop transient"))
          .contains("Context classes: 1.");
      assertThat(
              Launcher.runCommand(
                  directory, 1, "cluster start --nodes 1 --data local --app application.jar"))
          .contains("Login.secret");
      assertThat(cluster.runCommand(1, "found")).contains("Login.secret", "--drop transient");
      assertThat(cluster.runCommand(0, "found --drop transient")).contains("Founded cluster");

      cluster.awaitHealth();
      cluster.startAllNodes();
      cluster.awaitHealth();
    }
  }
}
