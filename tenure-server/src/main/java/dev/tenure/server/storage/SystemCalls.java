package dev.tenure.server.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Linux system calls that the JDK does not offer. One thread at a time uses an instance. */
@SuppressWarnings("restricted")
final class SystemCalls {
  private static final int EINTR = 4;
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));
  private static final MethodHandle SYSCALL =
      linkFunction(
          "syscall",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1),
          Linker.Option.captureCallState("errno"));

  private final MemorySegment callState =
      Arena.ofAuto().allocate(Linker.Option.captureStateLayout());

  /** Returns the call's result, or its negated error number. Repeats an interrupted call. */
  long invokeCall(long number, long first, long second, long third, long fourth) {
    while (true) {
      long result;
      try {
        result = (long) SYSCALL.invokeExact(callState, number, first, second, third, fourth, 0L);
      } catch (Throwable failure) {
        throw new IllegalStateException("cannot invoke system call " + number, failure);
      }
      if (result >= 0) {
        return result;
      }
      int errorNumber = callState.get(JAVA_INT, ERRNO_OFFSET);
      if (errorNumber != EINTR) {
        return -errorNumber;
      }
    }
  }

  /** Returns {@code result}, or throws the system's description of a negated error number. */
  static long checkResult(long result) throws IOException {
    if (result < 0) {
      throw new IOException(describeError((int) -result));
    }
    return result;
  }

  private static String describeError(int errorNumber) {
    try {
      MethodHandle strerror = linkFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
      MemorySegment message = (MemorySegment) strerror.invokeExact(errorNumber);
      return message.reinterpret(Integer.MAX_VALUE).getString(0);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot describe error " + errorNumber, failure);
    }
  }

  private static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
