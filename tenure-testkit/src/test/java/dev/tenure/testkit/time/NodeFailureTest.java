package dev.tenure.testkit.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.client.TenureClient;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.testkit.SimulatedCluster;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A failure that the JVM has stored is not the application's rejection. */
class NodeFailureTest {
  @Context
  public static class Printer {
    @Id private final String id;
    private int pageCount;

    public Printer(String id) {
      this.id = id;
    }

    public String getId() {
      return id;
    }

    public void sendPage(String causeMessage) {
      Tenure.sendEvent(
          Tenure.getRef(this), Printer::printPage, Tenure.getTime().plusSeconds(5), causeMessage);
    }

    /**
     * Until {@code repairTime}, throws what the JVM throws for a class whose initializer failed.
     */
    public void printPage(Instant repairTime, String causeMessage) {
      if (Tenure.getTime().isBefore(repairTime)) {
        NoClassDefFoundError error = new NoClassDefFoundError("Could not initialize class Font");
        error.initCause(new ExceptionInInitializerError(causeMessage));
        throw error;
      }
      pageCount++;
    }

    public int getPageCount() {
      return pageCount;
    }
  }

  @Test
  void followUpIsRetriedOnlyIfTheStackOrHeapWasExhausted() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(ApplicationLoader.loadClasses(Printer.class)).start();
    TenureClient client = cluster.getClient();
    Ref<Printer> printer = client.create(Printer::new, "printer");

    client.call(printer, Printer::sendPage, "Exception java.lang.StackOverflowError");
    client.call(printer, Printer::sendPage, "Exception java.lang.OutOfMemoryError");
    client.call(printer, Printer::sendPage, "Exception java.lang.ArithmeticException");
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(client.call(printer, Printer::getPageCount)).isEqualTo(2);
    assertThat(cluster.listDeadLetters()).hasSize(1);
  }
}
