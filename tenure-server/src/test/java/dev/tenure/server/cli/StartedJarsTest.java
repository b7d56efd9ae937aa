package dev.tenure.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster start} has deployed v1, and has failed to deploy v2. */
class StartedJarsTest {
  private StartedJars jars;

  @BeforeEach
  void recordRefusedJar(@TempDir Path directory) throws IOException {
    jars = new StartedJars(directory);
    jars.recordSuccess("v1");
    jars.recordAttempt("v2");
  }

  @Test
  void refusedJarIsRetriedAfterTheDeploymentOfAnother() throws IOException {
    jars.recordDeployCommand("v3");

    assertThat(jars.needsDeployment("v1")).isFalse();
    assertThat(jars.needsDeployment("v2")).isTrue();
  }

  @Test
  void refusedJarIsNotRetriedOnceItWasDeployed() throws IOException {
    jars.recordDeployCommand("v2");
    jars.recordDeployCommand("v3");

    assertThat(jars.needsDeployment("v1")).isFalse();
    assertThat(jars.needsDeployment("v2")).isFalse();
  }

  @Test
  void startWithTheCompletedJarAllowsARollback() throws IOException {
    jars.recordDeployCommand("v2");
    jars.recordSkippedStart("v2");

    assertThat(jars.needsDeployment("v1")).isTrue();
    assertThat(jars.needsDeployment("v2")).isFalse();
  }

  @Test
  void completedJarIsDeployedAgainAfterARollbackAndAStartWithTheEarlierJar() throws IOException {
    jars.recordDeployCommand("v2");
    jars.recordDeployCommand("v1");
    assertThat(jars.needsDeployment("v2")).isFalse();

    jars.recordSkippedStart("v1");

    assertThat(jars.needsDeployment("v1")).isFalse();
    assertThat(jars.needsDeployment("v2")).isTrue();
  }

  @Test
  void startWithTheEarlierJarKeepsTheCompletedJarWhileAnotherIsDeployed() throws IOException {
    jars.recordDeployCommand("v2");
    jars.recordDeployCommand("v1");
    jars.recordDeployCommand("v3");
    jars.recordSkippedStart("v1");

    assertThat(jars.needsDeployment("v2")).isFalse();
  }

  @Test
  void successfulStartSupersedesEarlierJars() throws IOException {
    jars.recordDeployCommand("v2");
    jars.recordSuccess("v3");

    assertThat(jars.needsDeployment("v1")).isTrue();
    assertThat(jars.needsDeployment("v2")).isTrue();
  }
}
