package dev.tenure.server.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code --drop} of the commands that check the first version of an application. */
final class FoundingDropOption {
  @Option(
      names = "--drop",
      paramLabel = "transient",
      description = "Confirms that the application's transient fields are stored and sent.")
  List<String> droppedNames = new ArrayList<>();
}
