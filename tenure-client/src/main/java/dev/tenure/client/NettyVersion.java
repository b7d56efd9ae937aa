package dev.tenure.client;

/** Explains the linkage errors of an application whose build has selected an older Netty. */
final class NettyVersion {
  private NettyVersion() {}

  /** Throws {@link IllegalStateException} unless {@code loader} has a class that 4.2 introduced. */
  static void requireSupportedVersion(ClassLoader loader) {
    try {
      Class.forName("io.netty.channel.SingleThreadIoEventLoop", false, loader);
    } catch (ClassNotFoundException | LinkageError e) {
      throw new IllegalStateException(
          "tenure-client needs Netty 4.2, which is not on the class path; with Spring Boot 3, set the build property netty.version",
          e);
    }
  }
}
