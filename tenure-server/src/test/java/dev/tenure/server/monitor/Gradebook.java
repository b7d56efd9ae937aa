package dev.tenure.server.monitor;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A context that logs, and that has a bug. */
@Context
public class Gradebook {
  private static final Logger LOG = LoggerFactory.getLogger(Gradebook.class);

  @Id private final String id;

  public Gradebook(String id) {
    this.id = id;
    LOG.debug("hidden line");
    LOG.info("opened {}", id);
  }

  public int computeMean() {
    return 100 / countGrades();
  }

  public void computeMeanLater() {
    Tenure.sendEvent(Tenure.getRef(this), Gradebook::computeMean);
  }

  public long sumNumbers(int count) {
    long sum = 0;
    for (int number = 0; number < count; number++) {
      sum += Long.toString(number).length();
    }
    return sum;
  }

  private int countGrades() {
    return id.isEmpty() ? 1 : 0;
  }
}
