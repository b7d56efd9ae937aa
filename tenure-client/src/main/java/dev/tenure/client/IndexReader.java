package dev.tenure.client;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.listing.IndexQuery;
import dev.tenure.core.unit.ShardLayout;
import dev.tenure.core.value.StoredNames;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one value of an index. Applications use {@link TenureClient#findContexts}. */
public final class IndexReader implements PageReader {
  private final ReadSubmitter submitter;
  private final int shard;
  private final Class<?> type;
  private final String fieldName;
  private final String text;

  public IndexReader(
      ReadSubmitter submitter, ShardLayout layout, Class<?> type, String fieldName, String text) {
    this.submitter = submitter;
    this.shard = IndexQuery.selectShard(text, layout);
    this.type = type;
    this.fieldName = fieldName;
    this.text = text;
  }

  @Override
  public ContextLister.Page readPage(@Nullable String cursor, int limit) {
    ContextLister.requireValidLimit(limit);
    String afterId = cursor == null ? null : decodeCursor(cursor);
    IndexQuery.Page page;
    try {
      page = runQuery(fieldName, afterId, limit);
    } catch (IllegalArgumentException e) {
      // The cluster's version can have another name for the field. Nodes before version 9 accept
      // only their own name, so the stored one comes second.
      String storedName = findStoredName();
      if (storedName.equals(fieldName)) {
        throw e;
      }
      page = runQuery(storedName, afterId, limit);
    }
    String lastId = page.lastId();
    return new ContextLister.Page(
        page.ids(),
        lastId == null
            ? null
            : Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(new ByteWriter().writeString(lastId).toByteArray()));
  }

  private IndexQuery.Page runQuery(String name, @Nullable String afterId, int limit) {
    IndexQuery query = new IndexQuery(StoredNames.getClassId(type), name, text, afterId, limit);
    return IndexQuery.Page.decode(submitter.runRead(shard, query.encodeEvent()));
  }

  private String findStoredName() {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
        .filter(field -> field.getName().equals(fieldName))
        .map(StoredNames::getStoredName)
        .findFirst()
        .orElse(fieldName);
  }

  private static String decodeCursor(String cursor) {
    try {
      return new ByteReader(Base64.getUrlDecoder().decode(cursor)).readString();
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException("the cursor is not from a look-up in an index", e);
    }
  }
}
