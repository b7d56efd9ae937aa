package dev.tenure.server.cli;

import picocli.CommandLine.Command;

/** {@code tenure cluster}. */
@Command(
    name = "cluster",
    description = "Starts and stops a cluster on this machine.",
    subcommands = {
      ClusterStartCommand.class,
      ClusterStopCommand.class,
      ClusterGrowCommand.class,
      ClusterRestartCommand.class
    })
final class ClusterCommand {}
