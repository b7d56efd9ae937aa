package dev.tenure.client;

import static dev.tenure.client.ContextLister.DEFAULT_PAGE_SIZE;

import dev.tenure.client.ContextLister.Page;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Reads ids in pages. Not for applications. */
public interface PageReader {
  /** Returns at most {@code limit} ids after {@code cursor}, or the first ones if that is null. */
  Page readPage(@Nullable String cursor, int limit);

  /** Returns all ids. The first page is read at once, and each other when the stream reaches it. */
  default Stream<String> streamIds() {
    // Unlike flatMap, this lets an iterator of the stream read one page at a time.
    Iterator<String> ids =
        new Iterator<>() {
          private Page page = readPage(null, DEFAULT_PAGE_SIZE);
          private int index;

          @Override
          public boolean hasNext() {
            while (index == page.ids().size() && page.nextCursor() != null) {
              page = readPage(page.nextCursor(), DEFAULT_PAGE_SIZE);
              index = 0;
            }
            return index < page.ids().size();
          }

          @Override
          public String next() {
            if (!hasNext()) {
              throw new NoSuchElementException("the listing has ended");
            }
            return page.ids().get(index++);
          }
        };
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(ids, Spliterator.ORDERED), false);
  }
}
