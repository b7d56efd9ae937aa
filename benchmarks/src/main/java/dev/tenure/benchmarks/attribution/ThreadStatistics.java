package dev.tenure.benchmarks.attribution;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The time for which a Linux thread has run, and has waited for a core, from its {@code schedstat}.
 */
final class ThreadStatistics implements Closeable {
  private final Path taskDirectory;
  private final String name;
  private final FileChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocate(64);
  private long runUs;
  private long waitUs;

  ThreadStatistics(Path taskDirectory) throws IOException {
    this.taskDirectory = taskDirectory;
    name = Files.readString(taskDirectory.resolve("comm")).strip();
    channel = FileChannel.open(taskDirectory.resolve("schedstat"));
    refreshTimes();
  }

  /** Opens the live threads of {@code pid} whose name, cut to 15 characters, passes the filter. */
  static List<ThreadStatistics> openThreads(long pid, Predicate<String> nameFilter)
      throws IOException {
    List<ThreadStatistics> threads = new ArrayList<>();
    try (DirectoryStream<Path> tasks =
        Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
      for (Path task : tasks) {
        try {
          ThreadStatistics thread = new ThreadStatistics(task);
          if (nameFilter.test(thread.name)) {
            threads.add(thread);
          } else {
            thread.close();
          }
        } catch (IOException e) {
          if (Files.exists(task)) {
            throw e;
          }
        }
      }
    }
    return threads;
  }

  /** Reads the times again. A thread that has exited keeps its last ones. */
  void refreshTimes() {
    try {
      int length = channel.read(buffer.clear(), 0);
      String[] fields = new String(buffer.array(), 0, length, US_ASCII).split(" ", 3);
      runUs = Long.parseLong(fields[0]) / 1000;
      waitUs = Long.parseLong(fields[1]) / 1000;
    } catch (IOException _) {
      // The read fails with ESRCH.
    }
  }

  Path getTaskDirectory() {
    return taskDirectory;
  }

  String getName() {
    return name;
  }

  long getRunUs() {
    return runUs;
  }

  long getWaitUs() {
    return waitUs;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
