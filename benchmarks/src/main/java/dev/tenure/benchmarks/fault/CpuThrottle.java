package dev.tenure.benchmarks.fault;

import java.io.Closeable;
import java.io.IOException;

/** Lets a process run for 10 ms of each 100, with SIGSTOP and SIGCONT. */
final class CpuThrottle implements Closeable {
  /**
   * A read that times out has a status above 128. The end of the input, as when this JVM dies, ends
   * the loop.
   */
  private static final String SCRIPT =
      """
      trap 'kill -CONT "$0"' EXIT
      wait_for_timeout() { read -r -t "$1"; (($? > 128)); }
      while kill -STOP "$0" && wait_for_timeout 0.09 && kill -CONT "$0" && wait_for_timeout 0.01; do :; done
      """;

  private final Process process;

  CpuThrottle(long pid) throws IOException {
    process = new ProcessBuilder("bash", "-c", SCRIPT, Long.toString(pid)).start();
  }

  @Override
  public void close() throws IOException {
    boolean wasActive = process.isAlive();
    process.getOutputStream().close();
    process.onExit().join();
    if (!wasActive) {
      throw new IOException("the CPU throttle ended early");
    }
  }
}
