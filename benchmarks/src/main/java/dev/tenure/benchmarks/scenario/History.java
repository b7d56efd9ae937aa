package dev.tenure.benchmarks.scenario;

import static dev.tenure.benchmarks.scenario.ViolationException.requireEqual;
import static java.util.Objects.requireNonNull;

import dev.tenure.load.OutcomeKind;
import dev.tenure.load.Recording;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of a run that committed, and those that the application rejected. */
public record History(List<Answer> commits, List<Answer> rejections) {
  /**
   * A request that was ordered at some instant from {@code sentUs} to {@code completedUs}.
   *
   * @param value the result of a commit, or the reason of a rejection
   */
  public record Answer(int index, long sentUs, long completedUs, @Nullable Object value) {
    public <T> T getValue(Class<T> type) {
      return type.cast(requireNonNull(value));
    }
  }

  static History of(Recording recording, int requestCount) {
    requireEqual("the number of unresolved outcomes", 0, recording.getUnresolvedCount());
    History history = new History(new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < requestCount; index++) {
      long sentUs = recording.getSentUs(index);
      long completedUs =
          recording.getReportedKind(index) == OutcomeKind.UNKNOWN
              ? Long.MAX_VALUE
              : recording.getCompletedUs(index);
      switch (recording.getResolvedKind(index)) {
        case COMMITTED ->
            history.commits.add(new Answer(index, sentUs, completedUs, recording.getResult(index)));
        case REJECTED ->
            history.rejections.add(
                new Answer(index, sentUs, completedUs, recording.getReason(index)));
        case REFUSED, UNKNOWN -> {}
      }
    }
    return history;
  }

  /** Returns the commits for each key below {@code keyCount}. */
  public List<List<Answer>> groupCommits(int keyCount, IntUnaryOperator keyOfRequest) {
    List<List<Answer>> groups =
        Stream.<List<Answer>>generate(ArrayList::new).limit(keyCount).toList();
    commits.forEach(commit -> groups.get(keyOfRequest.applyAsInt(commit.index())).add(commit));
    return groups;
  }

  public void requireNoRejection() {
    if (!rejections.isEmpty()) {
      throw new ViolationException("unexpected rejection: " + rejections.getFirst());
    }
  }

  /** Checks that {@code answers} have the numbers 1 to n, once each and in real-time order. */
  public static void requireSequence(List<Answer> answers, ToLongFunction<Answer> sequenceNumber) {
    long expectedNumber = 1;
    long latestSentUs = Long.MIN_VALUE;
    for (Answer answer :
        answers.stream().sorted(Comparator.comparingLong(sequenceNumber)).toList()) {
      requireEqual(
          "the sequence number of request " + answer.index(),
          expectedNumber++,
          sequenceNumber.applyAsLong(answer));
      if (answer.completedUs() < latestSentUs) {
        throw new ViolationException(
            answer + " completed before a request with a lower number was sent");
      }
      latestSentUs = Math.max(latestSentUs, answer.sentUs());
    }
  }
}
