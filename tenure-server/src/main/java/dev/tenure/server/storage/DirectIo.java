package dev.tenure.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Opens the files of one directory past the page cache, where the file system can. Their offsets,
 * lengths and buffers must be aligned to {@link #BLOCK_BYTES}. One thread uses an instance.
 */
final class DirectIo {
  static final int BLOCK_BYTES = 4096;

  private static final OpenOption DIRECT = loadDirectOption();

  private boolean isBlockSizeChecked;
  private boolean isSupported = true;

  static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocateDirect(capacity + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES);
  }

  /** Returns whether the files opened so far are direct. */
  boolean isSupported() {
    return isSupported;
  }

  /**
   * Some file systems, such as ZFS, have no direct I/O or only in larger blocks. In a chroot, the
   * block size can be unavailable.
   */
  FileChannel openFile(Path file, OpenOption... options) throws IOException {
    if (isSupported) {
      Set<OpenOption> directOptions = new HashSet<>(List.of(options));
      directOptions.add(DIRECT);
      try {
        if (isBlockSizeChecked || BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0) {
          isBlockSizeChecked = true;
          return FileChannel.open(file, directOptions);
        }
      } catch (IOException | UnsupportedOperationException _) {
        // Any other cause recurs below.
      }
    }
    FileChannel channel = FileChannel.open(file, options);
    isSupported = false;
    return channel;
  }

  /** The JDK exports this constant, but naming it causes a warning that cannot be suppressed. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the module jdk.unsupported is missing", e);
    }
  }
}
