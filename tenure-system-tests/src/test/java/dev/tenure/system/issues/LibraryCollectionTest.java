package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.TenureTest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A context stores and returns Guava's {@code ImmutableList}, or a copy of it. */
@TenureTest(LibraryCollectionTest.Article.class)
class LibraryCollectionTest {
  @Context
  public static class Article {
    @Id final String id;
    private List<String> tags = List.of();

    public Article(String id) {
      this.id = id;
    }

    public List<String> createTags(boolean isCopied) {
      List<String> created = ImmutableList.of("new", id);
      return isCopied ? List.copyOf(created) : created;
    }

    public void storeTags(boolean isCopied) {
      tags = createTags(isCopied);
    }

    public List<String> getTags() {
      return tags;
    }
  }

  private final TenureClient client;
  private final Ref<Article> article;

  LibraryCollectionTest(TenureClient client) {
    this.client = client;
    this.article = client.create(Article::new, "java");
  }

  @Test
  void copyIsReturned() {
    assertTagsAreReturned(/* isCopied= */ true);
  }

  @Test
  @ExpectedFailure(message = "RegularImmutableList is not a value")
  void immutableListIsReturned() {
    assertTagsAreReturned(/* isCopied= */ false);
  }

  @Test
  void copyIsStored() {
    assertTagsAreStored(/* isCopied= */ true);
  }

  @Test
  @ExpectedFailure(message = "RegularImmutableList is not a value")
  void immutableListIsStored() {
    assertTagsAreStored(/* isCopied= */ false);
  }

  private void assertTagsAreReturned(boolean isCopied) {
    assertThat(client.call(article, Article::createTags, isCopied)).containsExactly("new", "java");
  }

  private void assertTagsAreStored(boolean isCopied) {
    client.call(article, Article::storeTags, isCopied);
    assertThat(client.call(article, Article::getTags)).containsExactly("new", "java");
  }
}
