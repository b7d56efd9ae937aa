package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.core.cache.RangeRead;
import dev.tenure.core.cache.SliceReader;
import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.store.UnitStore;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import dev.tenure.core.value.StoredNames;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A read of a collection of 60 MB copies only a part of it before the run is charged. */
class ReadMemoryTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Album.class);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int IMAGE_COUNT = 20;
  private static final int IMAGE_BYTES = 3_000_000;
  private static final long MAX_COPIED_BYTES = 32 << 20;

  @Context
  public static class Album {
    @Id final String id;
    private final NavigableMap<Integer, byte[]> images = new TreeMap<>();

    public Album(String id) {
      this.id = id;
    }

    public void addImage(int number) {
      images.put(number, new byte[IMAGE_BYTES]);
    }

    public int sumNumbers() {
      int sum = 0;
      for (int number : images.keySet()) {
        sum += number;
      }
      return sum;
    }

    public int countPresentImages() {
      int count = 0;
      for (int number = 0; number < IMAGE_COUNT; number++) {
        count += images.containsKey(number) ? 1 : 0;
      }
      return count;
    }
  }

  /** Measures short runs, whose memory only their steps bound. */
  private final class MeasuringRunner implements EventRunner {
    private final EventRunner runner = new ApplicationRunner(CODE);

    @Override
    public RunResult runEvent(EventInput input, StateView view) {
      long initialBytes = THREADS.getCurrentThreadAllocatedBytes();
      RunResult result = runner.runEvent(input, view);
      if (input.isShort()) {
        maxShortRunBytes =
            Math.max(maxShortRunBytes, THREADS.getCurrentThreadAllocatedBytes() - initialBytes);
      }
      return result;
    }

    @Override
    public @Nullable ContextKey findDominator(EventInput input, StateView view) {
      return runner.findDominator(input, view);
    }
  }

  private long maxShortRunBytes;
  private final SimulatedCluster cluster =
      SimulatedCluster.builder(MeasuringRunner::new).setNodeCount(1).start();
  private final TenureClient client = cluster.getClient();
  private final Ref<Album> album = client.create(Album::new, "album");

  ReadMemoryTest() {
    for (int number = 0; number < IMAGE_COUNT; number++) {
      client.call(album, Album::addImage, number);
    }
    maxShortRunBytes = 0;
  }

  @Test
  void scanOfKeysCopiesOnePageAtATime() {
    assertThat(client.call(album, Album::sumNumbers))
        .isEqualTo(IMAGE_COUNT * (IMAGE_COUNT - 1) / 2);
    assertThat(maxShortRunBytes).isLessThan(MAX_COPIED_BYTES);
  }

  @Test
  void valuesThatAreNeverDecodedAreCharged() {
    assertThat(client.call(album, Album::countPresentImages)).isEqualTo(IMAGE_COUNT);
    assertThat(maxShortRunBytes).isLessThan(MAX_COPIED_BYTES);
  }

  @Test
  void fetchCopiesOnlyWhatItsAnswerHolds() {
    int shard = cluster.findHomeShard(album);
    UnitStore store = cluster.awaitLeader(shard).getShardHost().getStore(shard);
    RangeRead read =
        new RangeRead(
            StoredNames.getContextKey(album), UnitKeys.ENTRIES, UnitKeys.END, false, IMAGE_COUNT);
    long initialBytes = THREADS.getCurrentThreadAllocatedBytes();

    assertThat(SliceReader.readSlices(store, List.of(read)).getFirst().units()).hasSize(1);

    assertThat(THREADS.getCurrentThreadAllocatedBytes() - initialBytes)
        .isLessThan(MAX_COPIED_BYTES);
  }
}
