package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonView;
import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.server.TestApplication;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class JacksonAnnotationCommandTest {
  @Context
  public static class Employee {
    public record Pay(@JsonView(Object.class) long salary) {}

    @Id private final String id;

    public Employee(String id) {
      this.id = id;
    }

    public Pay getPay() {
      return new Pay(id.length());
    }
  }

  @TempDir Path directory;

  @Test
  void firstStartRefusesAnUnsupportedAnnotation() throws Exception {
    Path data = directory.resolve("data");
    assertRefused(new ClusterStartCommand(), "--nodes=1", "--data=" + data, writeAppOption());
    assertThat(data).doesNotExist();
  }

  @Test
  void deployRefusesAnUnsupportedAnnotation() throws Exception {
    assertRefused(
        new DeployCommand(), "--cluster=" + directory.resolve("cluster.json"), writeAppOption());
  }

  @Test
  void checkRefusesAnUnsupportedAnnotation() throws Exception {
    assertRefused(new CheckCommand(), writeAppOption().replaceFirst("--app=", ""));
  }

  private String writeAppOption() throws Exception {
    List<Class<?>> classes = List.of(Employee.class, Employee.Pay.class, getClass());
    return "--app=" + TestApplication.writeJar(directory, classes);
  }

  private static void assertRefused(Callable<Integer> command, String... arguments) {
    new CommandLine(command).parseArgs(arguments);
    assertThatThrownBy(command::call)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Pay has @JsonView on 'salary'");
  }
}
