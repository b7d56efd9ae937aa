package dev.tenure.server.cli;

import picocli.CommandLine.Option;

/** The {@code --shard} option of the commands that address one Raft group. */
final class ShardOption {
  @Option(
      names = "--shard",
      required = true,
      paramLabel = "SHARD",
      converter = ShardConverter.class,
      description = "A shard's number, or 'metadata'.")
  int id;
}
