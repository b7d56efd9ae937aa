package dev.tenure.server.http;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** An application whose arguments and results are far larger on one side of their conversion. */
@Context
public class Gallery {
  /** Takes two bytes when encoded with its defaults, and 200 as JSON. */
  public record Frame(
      long horizontalOffsetInMicrometers,
      long verticalOffsetInMicrometers,
      long widthInMicrometers,
      long heightInMicrometers,
      long depthInMicrometers,
      long weightInMicrograms,
      long insuredValueInCents) {}

  /** Takes two bytes as JSON with its defaults, and 26 when encoded. */
  public record Label(
      Optional<String> title,
      Optional<String> artist,
      Optional<String> medium,
      Optional<String> donor) {}

  @Id final String id;
  private long visitCount;

  public Gallery(String id) {
    this.id = id;
  }

  public byte[] getImage(int byteCount) {
    return new byte[byteCount];
  }

  public byte[] visitImage(int byteCount) {
    visitCount++;
    return new byte[byteCount];
  }

  public long getVisitCount() {
    return visitCount;
  }

  public Frame[] listFrames(int count) {
    Frame[] frames = new Frame[count];
    Arrays.fill(frames, new Frame(0, 0, 0, 0, 0, 0, 0));
    return frames;
  }

  public int countLabels(List<Label> labels) {
    return labels.size();
  }
}
