package dev.tenure.chaos;

import dev.tenure.MethodReference;
import dev.tenure.Ref;
import dev.tenure.chaos.application.DefectiveContext;
import dev.tenure.client.Outcome;
import dev.tenure.client.TenureClient;
import dev.tenure.load.Retrier;
import dev.tenure.server.fault.NodeFault;
import dev.tenure.server.local.LocalNode;
import dev.tenure.testkit.history.Violation;
import java.io.IOException;

/** Application code that does not return. */
final class CodeFaults {
  private final TenureClient client;
  private final Retrier retrier;
  private final LocalNode node;
  private final Ref<DefectiveContext> context;

  private CodeFaults(Injection injection) {
    client = injection.cluster.getClient();
    retrier = injection.cluster.getRetrier();
    node = injection.selectLeader();
    String id = injection.cluster.getLocator().generateId(DefectiveContext.class, injection.shard);
    context = retrier.callWithRetries(() -> client.submitCreate(DefectiveContext::new, id));
  }

  static String runDefectiveEvents(Injection injection) {
    CodeFaults faults = new CodeFaults(injection);
    return String.join(
        "; ",
        "Error: " + faults.runEvent(DefectiveContext::throwError),
        "recursion: " + faults.runEvent(DefectiveContext::overflowStack),
        "allocation: " + faults.runEvent(DefectiveContext::allocateHugeArray),
        "loop: " + faults.runEvent(DefectiveContext::loopForever));
  }

  /** The class rules reject every blocking call, so the node has to block the run itself. */
  static String runBlockedEvent(Injection injection) throws IOException {
    CodeFaults faults = new CodeFaults(injection);
    injection.cluster.setFaults(faults.node, NodeFault.BLOCK_WORKERS);
    String description = faults.runEvent(DefectiveContext::loopForever);
    injection.cluster.setFaults(faults.node);
    return "the event was " + description;
  }

  /** Checks that the event ends in time and has no effect, and describes its outcome. */
  private String runEvent(MethodReference.Function0<DefectiveContext, Long> method) {
    long sentNs = System.nanoTime();
    Outcome<Long> outcome = client.submit(context, method).join();
    Outcomes.checkDeadline(sentNs, outcome);
    String description = Outcomes.describeOutcome(retrier.resolveOutcome(outcome).join());
    if (retrier.callWithRetries(() -> client.submit(context, DefectiveContext::getStartCount))
        != 0) {
      throw new Violation(
          "atomicity", "an event that never returned took effect, and was " + description);
    }
    return outcome instanceof Outcome.Unknown ? description + " after a look-up" : description;
  }
}
