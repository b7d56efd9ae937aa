package dev.tenure.core.escrow;

import org.jspecify.annotations.Nullable;

/**
 * Carries tags across the method calls of one run, beside the arguments and results.
 *
 * <p>A method does not know its caller, so it always offers the tag of its result. A rewritten
 * caller takes the tag at once. A tag that nobody takes belongs to a value that reached library
 * code or the client, so its read becomes exact.
 */
public final class TagChannel {
  /** Arguments from this index on are passed exactly. */
  public static final int MAX_ARGUMENTS = 6;

  private final @Nullable Tag[] argumentTags = new Tag[MAX_ARGUMENTS];
  private @Nullable Tag resultTag;
  private String resultSite = "";

  /** Offers the tag of an argument. The callee must be certain to start and to take it. */
  public void offerArgumentTag(int index, @Nullable Tag tag) {
    argumentTags[index] = tag;
  }

  public @Nullable Tag takeArgumentTag(int index) {
    Tag tag = argumentTags[index];
    argumentTags[index] = null;
    return tag;
  }

  public void offerResultTag(@Nullable Tag tag, String site) {
    settleResultTag();
    resultTag = tag;
    resultSite = site;
  }

  public @Nullable Tag takeResultTag() {
    Tag tag = resultTag;
    resultTag = null;
    return tag;
  }

  /** Makes the read behind a result exact if no caller took its tag. */
  public void settleResultTag() {
    Tag.makeExact(takeResultTag(), resultSite);
  }
}
