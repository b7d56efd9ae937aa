package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.value.ClassCatalog;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.ValueCodecs;
import dev.tenure.core.value.ValueType;
import dev.tenure.instrument.ApplicationLoader;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Decoding yields the value that was encoded, and does not repeat what its construction did. */
class DecodingTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Blog.class);

  record Comment(String html, int index) {
    Comment {
      html = html.replace("&", "&amp;");
      index--;
    }
  }

  record Tags(List<String> names) {
    Tags {
      names.add("all");
    }
  }

  record Ranking(List<String> names, Map<String, int[]> scores, Tags tags) {
    Ranking {
      Collections.reverse(names);
      scores.values().forEach(score -> score[0]++);
      tags.names().add("ranked");
    }

    String describeContent() {
      return names + " " + scores.get("a")[0] + " " + tags.names();
    }
  }

  static final class Labels {
    final List<String> names;

    Labels(List<String> names) {
      this.names = names;
      names.add("all");
    }
  }

  record Post(String html, List<String> tags, String language) {
    Post {
      html = html.replace("&", "&amp;");
      tags = List.copyOf(tags);
      language = language == null ? "en" : language;
    }
  }

  /** The members of {@link Post} before it had a language, without its constructor. */
  record EarlierPost(String html, List<String> tags) {}

  static class CodedException extends RuntimeException {
    private static final long serialVersionUID = 1;
    final int code;

    CodedException(int code, String message) {
      super(message);
      this.code = code;
    }

    @Override
    public String getMessage() {
      return "E" + code + ": " + super.getMessage();
    }
  }

  @Context
  public static class Blog {
    @Id final String id;
    final Set<Comment> comments = new HashSet<>();
    final Tags tags = new Tags(new ArrayList<>());
    final Set<ZonedDateTime> times = new HashSet<>();
    Comment comment;
    Post post;
    Post pinnedPost;
    ZonedDateTime time;

    public Blog(String id) {
      this.id = id;
    }

    public void setComment(Comment newComment) {
      comment = newComment;
      comments.add(newComment);
    }

    public void forwardComment() {
      Tenure.sendEvent(Tenure.getRef(this), Blog::setComment, new Comment("a&b", 1));
    }

    public List<Comment> listComments() {
      return List.of(comment, comments.iterator().next());
    }

    public String describeArguments(Ranking ranking, Labels labels) {
      return ranking.describeContent() + " " + labels.names;
    }

    public Ranking echoRanking(Ranking ranking) {
      return ranking;
    }

    public int countTags() {
      return tags.names().size();
    }

    public String describePost() {
      return post.toString();
    }

    public void pinPost() {
      pinnedPost = post;
    }

    public String storeTime() {
      times.add(time);
      return time.toString();
    }

    public boolean removeFirstTime() {
      return times.remove(times.iterator().next());
    }

    public void fail() {
      throw new CodedException(42, "bad");
    }
  }

  private final SerialCluster cluster = new SerialCluster(CODE, false);
  private final TenureClient client = cluster.client;
  private final Ref<Blog> blog = client.create(Blog::new, "blog");

  @Test
  void recordIsConstructedOnceThroughArgumentFieldKeyAndResult() {
    Comment comment = new Comment("a&b", 1);
    client.call(blog, Blog::setComment, comment);
    assertThat(client.call(blog, Blog::listComments)).containsExactly(comment, comment);
  }

  @Test
  void argumentOfAFollowUpIsConstructedOnce() {
    client.call(blog, Blog::forwardComment);
    cluster.advanceTime(Duration.ZERO);
    assertThat(client.call(blog, Blog::listComments)).containsOnly(new Comment("a&b", 1));
  }

  @Test
  void constructorThatModifiesItsArgumentIsNotRepeated() {
    assertThat(client.call(blog, Blog::countTags)).isEqualTo(1);
    assertThat(cluster.describeLastClaims()).allMatch(claim -> claim.endsWith("SHARED"));
  }

  @Test
  void modificationInPlaceIsNotRepeatedForArgumentsAndResults() {
    Ranking ranking =
        new Ranking(
            Arrays.asList("a", "b"), Map.of("a", new int[] {1}), new Tags(new ArrayList<>()));
    assertThat(client.call(blog, Blog::describeArguments, ranking, new Labels(new ArrayList<>())))
        .isEqualTo("[b, a] 2 [all, ranked] [all]");
    assertThat(client.call(blog, Blog::echoRanking, ranking).describeContent())
        .isEqualTo("[b, a] 2 [all, ranked]");
  }

  @Test
  void recordOfAnEarlierVersionIsCompletedAndNotWrittenByARead() {
    storeField(
        "post",
        new ValueCodecs(ClassCatalog.ofClasses(List.of(EarlierPost.class)))
            .getCodec(ValueType.of(EarlierPost.class))
            .encode(new EarlierPost("a&amp;b", new ArrayList<>(List.of("news"))), null));
    assertThat(client.call(blog, Blog::describePost))
        .isEqualTo("Post[html=a&amp;b, tags=[news], language=en]");
    assertThat(cluster.describeLastClaims()).allMatch(claim -> claim.endsWith("SHARED"));
    // The constructor's unmodifiable copy can be shared.
    client.call(blog, Blog::pinPost);
  }

  @Test
  void zonedTimeKeepsTheOffsetOfOtherTimeZoneRules() {
    String text = "2030-07-01T10:00-07:00[Europe/Paris]";
    storeField(
        "time",
        new ValueCodecs(ClassCatalog.ofClasses(List.of()))
            .getCodec(ValueType.of(String.class))
            .encode(text, null));
    assertThat(client.call(blog, Blog::storeTime)).isEqualTo(text);
    assertThat(client.call(blog, Blog::removeFirstTime)).isTrue();
  }

  @Test
  void overriddenMessageIsComputedOnce() {
    assertThatThrownBy(() -> client.call(blog, Blog::fail))
        .isInstanceOf(CodedException.class)
        .hasMessage("E42: bad");
  }

  private void storeField(String name, byte[] value) {
    FieldModel field = CODE.getSchema().getClassModel("Blog").findField(name);
    cluster
        .getStore(cluster.getHomeShard(blog))
        .putValue(StoredNames.getContextKey(blog), field.getUnitKey(), value);
  }
}
