package dev.tenure.benchmarks.harness;

/** A running node. {@code address} has the form {@code host:port}. */
public record NodeProcess(String address, long pid) {
  public int getPort() {
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }
}
