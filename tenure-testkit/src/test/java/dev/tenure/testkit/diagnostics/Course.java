package dev.tenure.testkit.diagnostics;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A context that logs, rejects and has bugs. */
@Context
public class Course {
  private static final Logger LOG = LoggerFactory.getLogger(Course.class);
  private static final System.Logger AUDIT = System.getLogger("audit");

  /** A business rejection. */
  public static final class FullException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FullException(String message, Throwable cause) {
      super(message, cause);
    }

    FullException(String message) {
      super(message);
    }
  }

  @Id private final String id;
  private int seatCount;

  public Course(String id) {
    this.id = id;
  }

  public int takeSeat() {
    LOG.info("seat {} of {}", seatCount + 1, id);
    return ++seatCount;
  }

  public int takeSeatAfterWork(int iterationCount) {
    LOG.info("starting");
    int sum = 0;
    for (int index = 0; index < iterationCount; index++) {
      sum += index;
    }
    return sum + takeSeat();
  }

  public void takeSeatLater() {
    Tenure.sendEvent(Tenure.getRef(this), Course::takeSeat);
  }

  public void rejectAsFull() {
    AUDIT.log(System.Logger.Level.WARNING, "{0} is full", id);
    throw new FullException("full");
  }

  public void rejectAsClosed() {
    throw new IllegalStateException("closed");
  }

  public int rejectAsMalformed(String text) throws NumberFormatException {
    return Integer.parseInt(text);
  }

  public int countNames(List<String> names) {
    return names.stream().collect(Collectors.toMap(name -> name, String::length)).size();
  }

  public int getGrade(int index) {
    return readGrade(index);
  }

  public void getGradeLater(int index) {
    Tenure.sendEvent(Tenure.getRef(this), Course::getGrade, index);
  }

  public int parseCapacity(String text) {
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException e) {
      throw new FullException("no capacity", e);
    }
  }

  private static int readGrade(int index) {
    return List.of(1, 2, 3).stream().mapToInt(grade -> grade).toArray()[index];
  }
}
