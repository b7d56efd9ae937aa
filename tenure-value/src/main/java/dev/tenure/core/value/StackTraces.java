package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Selects the frames and causes of an exception that concern the application, and carries them with
 * the encoding of {@link ExceptionCodec}.
 *
 * <p>An exception that has either is preceded by a zero byte, with which no other encoding starts,
 * and by a block of its frames and of the encoding and frames of each cause.
 */
public final class StackTraces {
  private static final int MARKER = 0;
  private static final int MAX_FRAME_COUNT = 32;
  private static final int MAX_CAUSE_COUNT = 8;
  private static final int MAX_CAUSE_BYTES = 32 << 10;
  private static final int MAX_SUMMARY_LENGTH = 2_000;
  private static final StackTraceElement[] NO_FRAMES = {};

  /** The frames from this class downwards are those of the node. */
  private static final String RUN_CLASS_NAME = "dev.tenure.core.execution.EventRun";

  private static final Pattern RUNTIME_CLASSES =
      Pattern.compile("dev\\.tenure\\.core\\..*|java\\.lang\\.invoke\\..*|org\\.slf4j\\..*");
  private static final Pattern LIBRARY_CLASSES =
      Pattern.compile("(java|jdk|sun)\\..*|dev\\.tenure\\.[^.]*");

  /** One exception of a chain of causes, as text. */
  private record Link(String summary, List<StackTraceElement> frames) {}

  /** One exception of a chain of causes, as {@link ExceptionCodec} encodes it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedLink(byte[] exception, List<StackTraceElement> frames) {}

  private StackTraces() {}

  /**
   * Encodes {@code exception} and its causes with {@code encoder}.
   *
   * @param hasFrames whether the frames of {@code exception} are included
   * @param includesFrames selects the causes whose frames are included
   */
  public static byte[] encodeChain(
      Throwable exception,
      Function<Throwable, byte[]> encoder,
      boolean hasFrames,
      Predicate<Throwable> includesFrames) {
    byte[] encoded = encoder.apply(exception);
    if (!hasFrames && exception.getCause() == null) {
      return encoded;
    }
    ByteWriter block =
        new ByteWriter()
            .writeList(hasFrames ? listFrames(exception) : List.of(), StackTraces::writeFrame);
    int causeBytes = 0;
    for (Throwable cause : listCauses(exception)) {
      byte[] encodedCause = encoder.apply(cause);
      causeBytes += encodedCause.length;
      if (causeBytes > MAX_CAUSE_BYTES) {
        break;
      }
      block
          .writeBytes(encodedCause)
          .writeList(
              includesFrames.test(cause) ? listFrames(cause) : List.of(), StackTraces::writeFrame);
    }
    return new ByteWriter()
        .writeByte(MARKER)
        .writeBytes(block.toByteArray())
        .writeRaw(encoded)
        .toByteArray();
  }

  /** Returns whether the application's code constructed {@code exception}, and not a library. */
  public static boolean isCreatedByApplication(Throwable exception) {
    StackTraceElement[] frames = exception.getStackTrace();
    return frames.length > 0
        && !RUNTIME_CLASSES.matcher(frames[0].getClassName()).matches()
        && !LIBRARY_CLASSES.matcher(frames[0].getClassName()).matches();
  }

  /** Returns whether {@code encoded} has frames or causes. */
  public static boolean hasChain(byte[] encoded) {
    return encoded.length > 0 && encoded[0] == MARKER;
  }

  /** Advances {@code reader}, which is at the start of an exception, past any frames and causes. */
  static void skipChain(ByteReader reader) {
    if (reader.hasRemaining() && reader.getBuffer()[reader.getPosition()] == MARKER) {
      reader.skipBytes(1);
      reader.skipBytes(reader.readVarInt());
    }
  }

  /** Decodes an exception and its causes with {@code decoder}. Each has only the node's frames. */
  public static Throwable decodeChain(byte[] encoded, Function<byte[], Throwable> decoder) {
    Throwable exception = decoder.apply(encoded);
    exception.setStackTrace(NO_FRAMES);
    if (!hasChain(encoded)) {
      return exception;
    }
    List<EncodedLink> links = readLinks(encoded);
    exception.setStackTrace(links.getFirst().frames.toArray(NO_FRAMES));
    Throwable effect = exception;
    for (EncodedLink link : links.subList(1, links.size())) {
      Throwable cause = decoder.apply(link.exception);
      cause.setStackTrace(link.frames.toArray(NO_FRAMES));
      try {
        effect.initCause(cause);
      } catch (IllegalStateException unused) {
        // The constructor that created the client's instance has fixed its cause.
        effect.addSuppressed(cause);
      }
      effect = cause;
    }
    return exception;
  }

  /** Returns whether two results of {@link #encodeChain} differ at most in their frames. */
  public static boolean isSameChain(byte[] first, byte[] second) {
    return listExceptions(first).equals(listExceptions(second));
  }

  private static List<ByteBuffer> listExceptions(byte[] encoded) {
    return readLinks(encoded).stream()
        .map(link -> {
          ByteReader reader = new ByteReader(link.exception);
          skipChain(reader);
          return ByteBuffer.wrap(link.exception, reader.getPosition(), reader.getRemaining());
        })
        .toList();
  }

  /** Returns the text of a stack trace for the result of {@link #encodeChain}. */
  public static String formatEncodedChain(byte[] encoded) {
    return formatLinks(
        readLinks(encoded).stream()
            .map(link ->
                new Link(ExceptionCodec.readSummary(link.exception).toString(), link.frames))
            .toList());
  }

  /** Returns the text of a stack trace. It calls the methods that the application overrides. */
  public static String formatChain(Throwable exception) {
    List<Throwable> chain = listCauses(exception);
    chain.addFirst(exception);
    return formatLinks(
        chain.stream()
            .map(each -> new Link(String.valueOf(each.toString()), listFrames(each)))
            .toList());
  }

  private static String formatLinks(List<Link> links) {
    StringBuilder text = new StringBuilder();
    for (Link link : links) {
      text.append(text.isEmpty() ? "" : "\nCaused by: ")
          .append(link.summary, 0, Math.min(link.summary.length(), MAX_SUMMARY_LENGTH));
      link.frames.forEach(frame -> text.append("\n\tat ").append(frame));
    }
    return text.toString();
  }

  private static List<EncodedLink> readLinks(byte[] encoded) {
    if (!hasChain(encoded)) {
      return List.of(new EncodedLink(encoded, List.of()));
    }
    ByteReader block = new ByteReader(new ByteReader(encoded, 1, encoded.length - 1).readBytes());
    List<EncodedLink> links = new ArrayList<>();
    links.add(new EncodedLink(encoded, block.readList(StackTraces::readFrame)));
    while (block.hasRemaining()) {
      links.add(new EncodedLink(block.readBytes(), block.readList(StackTraces::readFrame)));
    }
    return links;
  }

  /** Causes can form a cycle, which the limit on their count ends. */
  private static List<Throwable> listCauses(Throwable exception) {
    List<Throwable> causes = new ArrayList<>();
    for (Throwable cause = exception.getCause();
        cause != null && causes.size() < MAX_CAUSE_COUNT;
        cause = cause.getCause()) {
      causes.add(cause);
    }
    return causes;
  }

  /** Returns the frames of the application and of the libraries that it called, innermost first. */
  private static List<StackTraceElement> listFrames(Throwable exception) {
    List<StackTraceElement> frames = new ArrayList<>();
    int applicationDepth = 0;
    for (StackTraceElement frame : exception.getStackTrace()) {
      String className = frame.getClassName();
      if (className.equals(RUN_CLASS_NAME) || applicationDepth >= MAX_FRAME_COUNT) {
        break;
      } else if (!RUNTIME_CLASSES.matcher(className).matches()
          && !frame.getMethodName().startsWith("tenure$")) {
        frames.add(
            new StackTraceElement(
                className, frame.getMethodName(), frame.getFileName(), frame.getLineNumber()));
        if (!LIBRARY_CLASSES.matcher(className).matches()) {
          applicationDepth = frames.size();
        }
      }
    }
    return frames.subList(Math.max(0, applicationDepth - MAX_FRAME_COUNT), applicationDepth);
  }

  private static void writeFrame(StackTraceElement frame, ByteWriter writer) {
    writer
        .writeString(frame.getClassName())
        .writeString(frame.getMethodName())
        .writeString(frame.getFileName() == null ? "" : frame.getFileName())
        .writeInt(frame.getLineNumber());
  }

  private static StackTraceElement readFrame(ByteReader reader) {
    String className = reader.readString();
    String methodName = reader.readString();
    String fileName = reader.readString();
    return new StackTraceElement(
        className, methodName, fileName.isEmpty() ? null : fileName, reader.readInt());
  }
}
