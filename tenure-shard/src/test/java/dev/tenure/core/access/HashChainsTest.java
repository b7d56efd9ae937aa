package dev.tenure.core.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HashChainsTest {
  private static final class Element extends HashChains.Entry<Element> {}

  @Test
  void bucketsShrinkAfterALargeEventAndKeepTheRemainingEntries() {
    HashChains<Element> chains = new HashChains<>();
    List<Element> elements = Stream.generate(Element::new).limit(10_000).toList();
    for (int index = 0; index < elements.size(); index++) {
      chains.addEntry(elements.get(index), 31 * index);
    }
    assertThat(chains.getBucketCount()).isGreaterThanOrEqualTo(2 * elements.size());
    elements.subList(100, elements.size()).forEach(chains::removeEntry);

    for (int index = 0; index < 70_000; index++) {
      Element shortLived = new Element();
      chains.addEntry(shortLived, ~index);
      chains.removeEntry(shortLived);
    }

    assertThat(chains.getBucketCount()).isBetween(200, 800);
    assertThat(chains.getSize()).isEqualTo(100);
    for (int index = 0; index < 100; index++) {
      assertThat(chains.findFirstMatch(31 * index)).isSameAs(elements.get(index));
    }
  }
}
