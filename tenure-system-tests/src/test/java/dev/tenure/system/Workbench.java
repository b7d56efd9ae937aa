package dev.tenure.system;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Events that use a node's memory and its defaults. */
@Context
public class Workbench {
  /** The ways in which {@link #allocateForever} fills the heap. */
  public enum Growth {
    ARRAYS,
    SMALL_OBJECTS,
    BUILDER,
    CONCATENATION,
    STREAM
  }

  @Id private final String id;

  public Workbench(String id) {
    this.id = id;
  }

  public int allocateForever(Growth growth) {
    List<Object> objects = new ArrayList<>();
    StringBuilder builder = new StringBuilder(id);
    String text = id;
    while (objects.size() < Integer.MAX_VALUE) {
      switch (growth) {
        case ARRAYS -> objects.add(new byte[1 << 20]);
        case SMALL_OBJECTS -> objects.add(new long[64]);
        case BUILDER -> builder.append(builder);
        case CONCATENATION -> text += text;
        case STREAM -> objects.add(LongStream.range(0, Integer.MAX_VALUE - 16).toArray());
      }
    }
    return builder.length() + text.length();
  }

  /** Allocates {@code sizeKib} KiB, and retains them only if {@code isRetained}. */
  public long allocateKibibytes(int sizeKib, boolean isRetained) {
    List<byte[]> arrays = new ArrayList<>();
    long totalBytes = 0;
    for (int index = 0; index < sizeKib; index++) {
      if (!isRetained) {
        arrays.clear();
      }
      arrays.add(new byte[1 << 10]);
      totalBytes += arrays.getLast().length;
    }
    return totalBytes;
  }

  @SuppressWarnings({"DefaultCharset", "StringCaseLocaleUsage"})
  public String describeDefaults() {
    return "IRIS".toLowerCase()
        + String.format(" %tH ", 0L)
        + "\u00e9".getBytes().length
        + " "
        + LongStream.of(1, 2).summaryStatistics();
  }
}
