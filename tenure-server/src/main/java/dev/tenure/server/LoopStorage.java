package dev.tenure.server;

import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.Counters;
import dev.tenure.core.placement.DirectoryIdentity;
import dev.tenure.server.storage.FileDisk;
import dev.tenure.server.storage.LoopDirectories;
import dev.tenure.transport.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** The thread of one loop and its locked directory, which exist before the loop count is known. */
record LoopStorage(
    Address address, EventLoop loop, Counters counters, FileDisk disk, DirectoryIdentity identity) {
  /** Throws if the directory belongs to another node, and then changes none of its data. */
  static LoopStorage open(NodeSettings settings, int loopIndex, Consumer<Throwable> failureHandler)
      throws IOException {
    Address address = settings.address().withLoop(loopIndex);
    Path directory = LoopDirectories.resolveDirectory(settings.dataDirectory(), loopIndex);
    EventLoop loop = EventLoop.createPaced("tenure-loop", failureHandler);
    Counters counters = new Counters();
    FileDisk disk = new FileDisk(directory, address, loop, counters);
    return new LoopStorage(
        address, loop, counters, disk, DirectoryIdentity.readAndVerify(disk, address));
  }
}
