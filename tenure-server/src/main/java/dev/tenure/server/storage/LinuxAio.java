package dev.tenure.server.storage;

import static dev.tenure.server.storage.SystemCalls.checkResult;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Direct, synced writes through the kernel's asynchronous I/O, one at a time.
 *
 * <p>A synced write is up to three device operations in sequence: data, inode and flush. A thread
 * in {@code pwrite} starts each itself, so on a busy machine it waits for a core three times. Here
 * the kernel chains them, and the thread wakes once. See journal/log-io.md.
 */
final class LinuxAio implements AutoCloseable {
  /** The system call numbers and the open flag that differ between processor architectures. */
  private record Abi(
      int openAt, int close, int setup, int destroy, int submit, int getEvents, int directFlag) {}

  private static final Map<String, Abi> ABIS_BY_PLATFORM =
      Map.of(
          "Linux amd64", new Abi(257, 3, 206, 207, 209, 208, 0x4000),
          "Linux aarch64", new Abi(56, 57, 0, 1, 2, 4, 0x10000));

  private static final Charset PATH_CHARSET =
      Charset.forName(System.getProperty("sun.jnu.encoding"));
  private static final int AT_FDCWD = -100;
  private static final int O_WRONLY = 0x1;
  private static final int O_DSYNC = 0x1000;
  private static final int O_CLOEXEC = 0x80000;

  // The layouts of struct iocb and struct io_event, from linux/aio_abi.h.
  private static final int REQUEST_BYTES = 64;
  private static final int REQUEST_OPCODE = 16;
  private static final int REQUEST_DESCRIPTOR = 20;
  private static final int REQUEST_BUFFER = 24;
  private static final int REQUEST_LENGTH = 32;
  private static final int REQUEST_OFFSET = 40;
  private static final int EVENT_BYTES = 32;
  private static final int EVENT_RESULT = 16;
  private static final short IOCB_CMD_PWRITE = 1;

  private final Abi abi;
  private final SystemCalls calls = new SystemCalls();
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment request = arena.allocate(REQUEST_BYTES, Long.BYTES);
  private final MemorySegment requestList = arena.allocateFrom(JAVA_LONG, request.address());
  private final MemorySegment event = arena.allocate(EVENT_BYTES, Long.BYTES);
  private final MemorySegment context = arena.allocate(JAVA_LONG);

  private LinuxAio(Abi abi) {
    this.abi = abi;
    request.set(JAVA_SHORT, REQUEST_OPCODE, IOCB_CMD_PWRITE);
  }

  /** Returns null on another platform, or if the kernel or a sandbox refuses a context. */
  static @Nullable LinuxAio tryCreate() {
    Abi abi =
        ABIS_BY_PLATFORM.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (abi == null) {
      return null;
    }
    LinuxAio aio = new LinuxAio(abi);
    return aio.calls.invokeCall(abi.setup(), 1, aio.context.address(), 0, 0) < 0 ? null : aio;
  }

  /** Opens an existing file for writes that are aligned as {@link DirectIo} describes. */
  SyncedFile openFile(Path file) throws IOException {
    int descriptor = openDescriptor(file);
    return new SyncedFile() {
      @Override
      public void writeBytes(ByteBuffer buffer, long offset) throws IOException {
        buffer.position(buffer.position() + writeAndWait(descriptor, buffer, offset));
      }

      @Override
      public void close() throws IOException {
        checkResult(calls.invokeCall(abi.close(), descriptor, 0, 0, 0));
      }
    };
  }

  @Override
  public void close() {
    calls.invokeCall(abi.destroy(), getContextId(), 0, 0, 0);
    context.set(JAVA_LONG, 0, 0);
  }

  private int openDescriptor(Path file) throws IOException {
    try (Arena pathArena = Arena.ofConfined()) {
      byte[] pathBytes = (file + "\0").getBytes(PATH_CHARSET);
      MemorySegment path =
          pathArena.allocate(pathBytes.length).copyFrom(MemorySegment.ofArray(pathBytes));
      int flags = O_WRONLY | O_DSYNC | O_CLOEXEC | abi.directFlag();
      return (int) checkResult(calls.invokeCall(abi.openAt(), AT_FDCWD, path.address(), flags, 0));
    }
  }

  private int writeAndWait(int descriptor, ByteBuffer buffer, long offset) throws IOException {
    request.set(JAVA_INT, REQUEST_DESCRIPTOR, descriptor);
    request.set(JAVA_LONG, REQUEST_BUFFER, MemorySegment.ofBuffer(buffer).address());
    request.set(JAVA_LONG, REQUEST_LENGTH, buffer.remaining());
    request.set(JAVA_LONG, REQUEST_OFFSET, offset);
    checkResult(calls.invokeCall(abi.submit(), getContextId(), 1, requestList.address(), 0));
    long eventCount = 0;
    while (eventCount == 0) {
      eventCount = calls.invokeCall(abi.getEvents(), getContextId(), 1, 1, event.address());
    }
    if (eventCount < 0) {
      // The write may still be pending, and a later one would take its event for its own.
      close();
      checkResult(eventCount);
    }
    return (int) checkResult(event.get(JAVA_LONG, EVENT_RESULT));
  }

  private long getContextId() {
    return context.get(JAVA_LONG, 0);
  }
}
