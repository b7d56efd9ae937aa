package dev.tenure.check.history;

import static dev.tenure.check.history.Answer.Status.COMMITTED;
import static dev.tenure.check.history.Answer.Status.ERROR;
import static dev.tenure.check.history.Answer.Status.EXPIRED;
import static dev.tenure.check.history.Answer.Status.KEY_MISMATCH;
import static dev.tenure.check.history.Answer.Status.NOT_SENT;
import static dev.tenure.check.history.Answer.Status.NO_RESPONSE;
import static dev.tenure.check.history.Answer.Status.REFUSED;
import static dev.tenure.check.history.Answer.Status.REJECTED;
import static dev.tenure.check.history.Answer.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.check.application.AbortException;
import dev.tenure.check.application.CellState;
import dev.tenure.check.application.Command;
import dev.tenure.check.application.Command.Action;
import dev.tenure.check.application.Register;
import dev.tenure.check.application.Register.Storage;
import dev.tenure.check.application.Result;
import dev.tenure.check.application.Step;
import dev.tenure.check.history.Answer.Status;
import dev.tenure.check.history.Violation.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Most tests build a valid history, and then plant one violation in it. Times are in seconds. */
class HistoryCheckerTest {
  private static final Register X = new Register(0, Storage.FIELD);
  private static final Register Y = new Register(1, Storage.FIELD);
  private static final Step READ_X = Step.of(X, false);
  private static final Step READ_Y = Step.of(Y, false);
  private static final Step WRITE_X = Step.of(X, true);
  private static final Step WRITE_Y = Step.of(Y, true);

  private final List<Request> requests = new ArrayList<>();
  private final List<History.Outage> outages = new ArrayList<>();
  private final List<Interval> deployments = new ArrayList<>();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final Map<String, List<Long>> messages = new HashMap<>();

  @Test
  void detectsStaleReadOnlyAfterAcknowledgment() {
    addRequest(WRITE_X).add(createAnswer(0, 2, COMMITTED, 0));
    addRequest(READ_X).add(createAnswer(1, 3, COMMITTED, 0));
    assertValid();
    addRequest(READ_X).add(createAnswer(4, 5, COMMITTED, 0));
    assertBroken(Promise.SERIALIZABILITY);
    assertThat(findViolations().getFirst().evidence())
        .contains("token 1", "token 3", "ended before")
        .doesNotContain("token 2");
  }

  @Test
  void detectsWriteSkew() {
    addRequest(WRITE_X, READ_Y).add(createAnswer(0, 2, COMMITTED, 0, 0));
    addRequest(WRITE_Y, READ_X).add(createAnswer(0, 2, COMMITTED, 0, 0));
    assertBroken(Promise.SERIALIZABILITY);
  }

  @Test
  void detectsPartialReadInRejection() {
    addRequest(WRITE_X, WRITE_Y).add(createAnswer(0, 2, COMMITTED, 0, 0));
    addRequest(Action.ABORT, 0, WRITE_X, READ_Y).add(createAnswer(0, 2, REJECTED, 1, 1));
    assertValid();
    addRequest(Action.ABORT, 0, WRITE_X, READ_Y).add(createAnswer(0, 2, REJECTED, 1, 0));
    assertBroken(Promise.SERIALIZABILITY);
  }

  @Test
  void detectsLostUpdate() {
    addRequest(WRITE_X).add(createAnswer(0, 2, COMMITTED, 0));
    addRequest(WRITE_X).add(createAnswer(0, 2, COMMITTED, 0));
    assertBroken(Promise.DURABILITY);
  }

  @Test
  void detectsDuplicateExecution() {
    addRequest(WRITE_X).add(createAnswer(0, 2, COMMITTED, 1));
    assertBroken(Promise.EXACTLY_ONCE, Promise.SERIALIZABILITY);
  }

  @Test
  void detectsEffectOfRefusal() {
    addRequest(WRITE_X).add(createAnswer(0, 1, REFUSED));
    assertValid();
    addRequest(READ_X).add(createAnswer(2, 3, COMMITTED, 1));
    assertBroken(Promise.NO_EFFECT_WITHOUT_COMMIT);
  }

  @Test
  void detectsEffectOfRejection() {
    addRequest(Action.ABORT, 0, WRITE_X).add(createAnswer(0, 1, REJECTED, 0));
    addRequest(WRITE_X).add(createAnswer(2, 3, COMMITTED, 1));
    assertBroken(Promise.NO_EFFECT_WITHOUT_COMMIT);
  }

  @Test
  void detectsLateAnswerDespiteOutage() {
    addOutage(Fault.PAUSE, 0, 20);
    addRequest(READ_X).add(createAnswer(0, 10, REFUSED));
    addRequest(READ_X).add(createHttpAnswer(0, 30, REFUSED));
    assertValid();
    addRequest(READ_X).add(createAnswer(0, 11, REFUSED));
    assertBroken(Promise.DEADLINE);
    requests.removeLast();
    addRequest(READ_X).add(createHttpAnswer(1, 11, REFUSED));
    assertBroken(Promise.DEADLINE);
    requests.removeLast();
    addRequest(READ_X).add(createHttpAnswer(0, 31, REFUSED));
    assertBroken(Promise.DEADLINE);
  }

  @Test
  void detectsLateAnswerOfANodeThatIsStartingOrCutOff() {
    addOutage(Fault.KILL, 0, 20);
    addOutage(Fault.FULL_PARTITION, 0, 20);
    addRequest(READ_X).add(createHttpAnswer(0, 11, NOT_SENT));
    assertBroken(Promise.DEADLINE);
  }

  @Test
  void detectsLostConnectionToANodeThatRuns() {
    addOutage(Fault.FULL_PARTITION, 0, 20);
    addRequest(READ_X).add(createHttpAnswer(0, 1, NO_RESPONSE));
    assertBroken(Promise.DOCUMENTED_ANSWER);
    addOutage(Fault.KILL, 0, 20);
    assertValid();
    addRequest(READ_X).add(createHttpAnswer(1, 1, NO_RESPONSE));
    assertBroken(Promise.DOCUMENTED_ANSWER);
  }

  @Test
  void detectsUnknownWithoutOutage() {
    addRequest(WRITE_X).addAll(List.of(createAnswer(0, 8, UNKNOWN), createAnswer(9, 10, REFUSED)));
    addOutage(Fault.KILL, 9, 10);
    addOutage(Fault.CLOCK_JUMP, 1, 2);
    assertBroken(Promise.UNKNOWN_ONLY_IN_OUTAGE);
    addOutage(Fault.KILL, 1, 2);
    assertValid();
  }

  @Test
  void detectsUnresolvedOutcome() {
    addRequest(WRITE_X).add(createAnswer(0, 1, EXPIRED));
    assertBroken(Promise.RESOLVABLE_OUTCOME);
  }

  @Test
  void detectsUnresolvedRead() {
    addOutage(Fault.KILL, 0, 1);
    addRequest(READ_X).addAll(List.of(createAnswer(0, 1, UNKNOWN), createAnswer(2, 3, EXPIRED)));
    assertBroken(Promise.RESOLVABLE_OUTCOME);
  }

  @Test
  void detectsRefusalOfCommittedRead() {
    List<Answer> answers = addRequest(READ_X);
    answers.addAll(List.of(createAnswer(0, 1, COMMITTED, 0), createAnswer(2, 3, EXPIRED)));
    assertValid();
    answers.add(createAnswer(4, 5, REFUSED));
    assertBroken(Promise.ONE_OUTCOME);
  }

  @Test
  void detectsRefusalOfCommittedWrite() {
    addRequest(WRITE_X)
        .addAll(List.of(createAnswer(0, 1, COMMITTED, 0), createAnswer(2, 3, REFUSED)));
    assertBroken(Promise.ONE_OUTCOME);
  }

  @Test
  void detectsTwoResultsOfOneKey() {
    Command read = new Command(9, List.of(READ_X), Action.NONE, 0, 0);
    requests.add(
        new Request(
            read,
            "key",
            false,
            List.of(createAnswer(0, 1, COMMITTED, 0), createAnswer(4, 5, COMMITTED, 2))));
    addRequest(WRITE_X).add(createAnswer(2, 3, COMMITTED, 0));
    assertBroken(Promise.ONE_OUTCOME);
  }

  @Test
  void acceptsCommitOfRefusedKeyOnlyByALaterCall() {
    Answer refusal = createAnswer(2, 3, REFUSED);
    Answer commit = createAnswer(4, 5, COMMITTED, 0);
    setKeyedWrite(refusal, commit);
    assertValid();
    setKeyedWrite(refusal, commit, createAnswer(6, 7, REFUSED));
    assertBroken(Promise.ONE_OUTCOME);
    Answer lookUp =
        new Answer(
            commit.interval(), Answer.JAVA_CLIENT, true, COMMITTED, commit.result(), "", null);
    setKeyedWrite(refusal, lookUp);
    assertBroken(Promise.ONE_OUTCOME);
    addOutage(Fault.KILL, 0, 1);
    setKeyedWrite(createAnswer(0, 1, UNKNOWN), refusal, lookUp);
    assertBroken(Promise.ONE_OUTCOME);
  }

  @Test
  void detectsEffectOfRefusedCallWhoseKeyLaterCommits() {
    setKeyedWrite(createAnswer(0, 1, REFUSED), createAnswer(4, 5, COMMITTED, 0));
    addRequest(READ_X).add(createAnswer(2, 3, COMMITTED, 9));
    assertBroken(Promise.SERIALIZABILITY);
  }

  private void setKeyedWrite(Answer... answers) {
    requests.clear();
    Command write = new Command(9, List.of(WRITE_X), Action.NONE, 0, 0);
    requests.add(new Request(write, "key", false, List.of(answers)));
  }

  @Test
  void detectsOutcomeOfReusedKey() {
    Command write = new Command(9, List.of(WRITE_X), Action.NONE, 0, 0);
    requests.add(new Request(write, "key", true, List.of(createAnswer(0, 1, KEY_MISMATCH))));
    assertValid();
    requests.set(0, new Request(write, "key", true, List.of(createAnswer(0, 1, COMMITTED, 0))));
    assertBroken(Promise.ONE_OUTCOME);
  }

  @Test
  void detectsUndocumentedAnswers() {
    for (Status status : List.of(ERROR, NOT_SENT, NO_RESPONSE, REJECTED, KEY_MISMATCH)) {
      requests.clear();
      addRequest(READ_X).add(createAnswer(0, 1, status));
      assertBroken(Promise.DOCUMENTED_ANSWER);
    }
  }

  @Test
  void acceptsRejectionWithoutFieldsOnlyIfARepetitionHasThem() {
    String exception = "\"exception\":{\"type\":\"" + AbortException.class.getName() + "\"},";
    String decodingError = "\"decoding_error\":\"timed out\"";
    List<Answer> answers = addRequest(Action.ABORT, 0, READ_X);
    answers.add(createHttpRejection(exception + decodingError));
    assertBroken(Promise.DOCUMENTED_ANSWER);
    answers.add(createAnswer(1, 2, REJECTED, 0));
    assertValid();
    for (String incompleteDetail : List.of(exception, decodingError)) {
      answers.set(0, createHttpRejection(incompleteDetail));
      assertBroken(Promise.DOCUMENTED_ANSWER);
    }
  }

  @Test
  void detectsOwnershipCycle() {
    Register first = new Register(0, Storage.EDGE);
    Register second = new Register(1, Storage.EDGE);
    addRequest(new Step(first, true, 1)).add(createAnswer(0, 2, COMMITTED, 0));
    addRequest(new Step(second, true, 0)).add(createAnswer(0, 2, COMMITTED, 0));
    addRequest(Step.of(first, false), Step.of(second, false))
        .add(createAnswer(0, 2, COMMITTED, 1, 0));
    assertValid();
    addRequest(Step.of(first, false), Step.of(second, false))
        .add(createAnswer(3, 4, COMMITTED, 1, 2));
    assertBroken(Promise.ACYCLIC_OWNERSHIP);
  }

  @Test
  void detectsCounterAboveLimit() {
    addRequest(Action.INCREMENT, 1, WRITE_X).add(createAnswer(0, 1, COMMITTED, 0));
    addRequest(Action.INCREMENT, 1, WRITE_Y).add(createAnswer(0, 1, REJECTED, 0));
    assertValid();
    addRequest(Action.INCREMENT, 1, WRITE_Y).add(createAnswer(0, 1, COMMITTED, 0));
    assertBroken(Promise.ESCROW);
  }

  @Test
  void detectsRejectionBelowLimit() {
    addRequest(Action.INCREMENT, 1, WRITE_Y).add(createAnswer(0, 1, REJECTED, 0));
    assertBroken(Promise.ESCROW);
    addRequest(Action.INCREMENT, 1, WRITE_X).add(createAnswer(2, 3, COMMITTED, 0));
    assertBroken(Promise.ESCROW);
  }

  @Test
  void detectsOldVersionAfterDeployment() {
    deployments.add(createInterval(0, 2));
    addRequest(READ_X).add(createAnswer(1, 3, COMMITTED, 0));
    assertValid();
    addRequest(READ_X).add(createAnswer(3, 4, COMMITTED, 0));
    assertBroken(Promise.SERIALIZABILITY);
  }

  @Test
  void detectsOldVersionThatReadsNewVersion() {
    deployments.add(createInterval(0, 9));
    Result result = new Result(2, List.of(0L), false);
    addRequest(WRITE_X)
        .add(
            new Answer(
                createInterval(1, 3), Answer.JAVA_CLIENT, false, COMMITTED, result, "", null));
    assertValid();
    addRequest(READ_X).add(createAnswer(1, 3, COMMITTED, 1));
    assertBroken(Promise.SERIALIZABILITY);
  }

  @Test
  void detectsBackupWithoutAcknowledgedWrite() {
    addRequest(WRITE_X).add(createAnswer(0, 6, COMMITTED, 0));
    setSnapshot(0, 0, new CellState(0, Map.of(), List.of()));
    assertValid();
    addRequest(WRITE_Y).add(createAnswer(0, 1, COMMITTED, 0));
    assertBroken(Promise.DURABILITY, Promise.SERIALIZABILITY);
  }

  @Test
  void detectsBackupWithPartOfEvent() {
    addRequest(Action.INCREMENT, 5, WRITE_X, WRITE_Y).add(createAnswer(0, 6, COMMITTED, 0, 0));
    setSnapshot(1, 1, new CellState(1, Map.of(), List.of()));
    assertValid();
    setSnapshot(1, 0, new CellState(1, Map.of(), List.of()));
    assertBroken(Promise.SERIALIZABILITY);
    setSnapshot(1, 1, new CellState(0, Map.of(), List.of()));
    assertBroken(Promise.ESCROW);
  }

  @Test
  void detectsLostDuplicateEarlyAndCancelledFollowUps() {
    addRequest(Action.SCHEDULE, 0, WRITE_X).add(createAnswer(0, 1, COMMITTED, 0));
    CellState deliveredOnce = new CellState(0, Map.of(1L, 1), List.of());
    setSnapshot(1, 0, deliveredOnce);
    assertValid();
    for (CellState state :
        List.of(
            new CellState(0, Map.of(), List.of()),
            new CellState(0, Map.of(1L, 2), List.of()),
            new CellState(0, Map.of(1L, 1), List.of(1L)))) {
      setSnapshot(1, 0, state);
      assertBroken(Promise.FOLLOW_UPS);
    }
    Result cancellation = new Result(1, List.of(0L), true);
    addRequest(Action.CANCEL, 1, WRITE_Y)
        .add(
            new Answer(
                createInterval(2, 3),
                Answer.JAVA_CLIENT,
                false,
                COMMITTED,
                cancellation,
                "",
                null));
    setSnapshot(1, 2, deliveredOnce);
    assertBroken(Promise.FOLLOW_UPS);
  }

  @Test
  void detectsLostAndDuplicateDeadLetters() {
    addRequest(Action.SEND_FAILING, 0, WRITE_X).add(createAnswer(0, 1, COMMITTED, 0));
    CellState state = new CellState(0, Map.of(), List.of());
    setSnapshot(1, 0, state, 1L);
    assertValid();
    setSnapshot(1, 0, state);
    assertBroken(Promise.FOLLOW_UPS);
    setSnapshot(1, 0, state, 1L, 1L);
    assertBroken(Promise.FOLLOW_UPS);
  }

  /** Of the tokens from 1 to 5, only 3 and 4 publish. */
  @Test
  void detectsLostDuplicateReorderedAndPhantomMessages() {
    for (int previousToken = 0; previousToken < 5; previousToken++) {
      addRequest(WRITE_X).add(createAnswer(0, 1, COMMITTED, previousToken));
    }
    setSnapshot(5, 0, new CellState(0, Map.of(), List.of()));
    messages.put(X.toString(), List.of(3L, 4L));
    assertValid();
    for (List<Long> tokens :
        List.of(List.of(3L), List.of(3L, 4L, 4L), List.of(4L, 3L), List.of(3L, 4L, 8L))) {
      messages.put(X.toString(), tokens);
      assertBroken(Promise.MESSAGES);
    }
  }

  private List<Answer> addRequest(Step... steps) {
    return addRequest(Action.NONE, 0, steps);
  }

  /** Adds a request whose token is its position from 1, and returns its list of answers. */
  private List<Answer> addRequest(Action action, long argument, Step... steps) {
    Command command = new Command(requests.size() + 1, List.of(steps), action, 0, argument);
    requests.add(new Request(command, null, false, new ArrayList<>()));
    return requests.getLast().answers();
  }

  private void setSnapshot(long xToken, long yToken, CellState state, Long... deadLetterTokens) {
    snapshots.clear();
    snapshots.add(
        new Snapshot(
            "backup",
            createInterval(5, 7),
            1,
            Map.of(X, xToken, Y, yToken),
            List.of(state),
            List.of(deadLetterTokens),
            messages));
  }

  private static Answer createAnswer(
      int startSeconds, int endSeconds, Status status, long... tokens) {
    Result result =
        tokens.length == 0 ? null : new Result(1, Arrays.stream(tokens).boxed().toList(), false);
    return new Answer(
        createInterval(startSeconds, endSeconds),
        Answer.JAVA_CLIENT,
        false,
        status,
        result,
        "",
        null);
  }

  private static Answer createHttpAnswer(int node, int endSeconds, Status status) {
    return new Answer(createInterval(0, endSeconds), node, false, status, null, "", null);
  }

  private static Answer createHttpRejection(String detail) {
    return new Answer(createInterval(0, 1), 0, false, REJECTED, null, detail, null);
  }

  /** Adds a fault of node 0. */
  private void addOutage(Fault fault, int startSeconds, int endSeconds) {
    Interval interval = createInterval(startSeconds, endSeconds);
    outages.add(new History.Outage(0, fault, interval, interval));
  }

  private static Interval createInterval(int startSeconds, int endSeconds) {
    return new Interval(startSeconds * 1_000_000L, endSeconds * 1_000_000L);
  }

  private List<Violation> findViolations() {
    return HistoryChecker.findViolations(new History(requests, outages, deployments, snapshots));
  }

  private void assertValid() {
    assertThat(findViolations()).isEmpty();
  }

  private void assertBroken(Promise... expected) {
    assertThat(findViolations().stream().map(Violation::promise).distinct())
        .containsExactlyInAnyOrder(expected);
  }
}
