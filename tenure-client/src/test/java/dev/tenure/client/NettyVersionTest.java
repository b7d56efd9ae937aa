package dev.tenure.client;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class NettyVersionTest {
  @Test
  void classPathWithoutTheNeededVersionIsExplained() {
    NettyVersion.requireSupportedVersion(getClass().getClassLoader());
    assertThatIllegalStateException()
        .isThrownBy(
            () -> NettyVersion.requireSupportedVersion(ClassLoader.getPlatformClassLoader()))
        .withMessageContaining("needs Netty 4.2");
  }
}
