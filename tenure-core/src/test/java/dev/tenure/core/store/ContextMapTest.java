package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.ContextKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ContextMapTest {
  private final ContextMap<UnitMap> map = new ContextMap<>();

  @Test
  void behavesLikeAHashMap() {
    Random random = new Random(1);
    Map<ContextKey, UnitMap> expected = new HashMap<>();
    for (int step = 0; step < 50_000; step++) {
      ContextKey context = createKey(random.nextInt(500));
      UnitMap entry = expected.remove(context);
      assertThat(map.findEntry(context)).isSameAs(entry);
      assertThat(map.removeEntry(new UnitMap(context))).isFalse();
      if (entry == null) {
        expected.put(context, addEntry(context));
      } else {
        assertThat(map.removeEntry(entry)).isTrue();
      }
    }
    assertThat(map.getContexts()).containsExactlyInAnyOrderElementsOf(expected.keySet());
  }

  @Test
  void iterationIncludesEveryContextThatStaysWhileTheTableGrows() {
    Set<ContextKey> expected = new HashSet<>();
    for (int number = 0; number < 100; number++) {
      expected.add(addEntry(createKey(number)).getContext());
    }
    Set<ContextKey> visited = new HashSet<>();
    int number = expected.size();
    for (Iterator<ContextKey> contexts = map.getContexts().iterator(); contexts.hasNext(); ) {
      visited.add(contexts.next());
      for (int count = 0; count < 10; count++) {
        addEntry(createKey(number++));
      }
    }
    assertThat(visited).containsAll(expected);
  }

  @Test
  void readerFindsAnEntryWhileAnotherThreadAddsAndRemovesOthers() {
    UnitMap permanent = addEntry(createKey(-1));
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> {
          for (int number = 0; number < 300_000; number++) {
            map.removeEntry(addEntry(createKey(number)));
          }
        });
    do {
      assertThat(map.findEntry(permanent.getContext())).isSameAs(permanent);
    } while (!writer.isDone());
    writer.join();
  }

  private UnitMap addEntry(ContextKey context) {
    UnitMap entry = new UnitMap(context);
    map.addEntry(entry);
    return entry;
  }

  private static ContextKey createKey(int number) {
    return new ContextKey(1000, "context" + number);
  }
}
