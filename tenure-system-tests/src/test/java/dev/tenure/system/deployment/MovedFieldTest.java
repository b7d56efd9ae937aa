package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A field with an initial value moves from a context class to its abstract superclass. */
class MovedFieldTest {
  private static final String RATE = "int rate = 3;";
  private static final String PRODUCTS =
      """
      @Context abstract class Product { @Id final String id; %s Product(String id) { this.id = id; } }
      @Context class Loan extends Product { %s public Loan(String id) { super(id); } public int raiseRate() { return ++rate; } }
      """;
  private static final String CARD =
      "@Context class Card extends Product { Card(String id) { super(id); } }";
  private static final String RAISE_RATE =
      "client.call(Ref.of(Loan.class, \"l\"), Loan::raiseRate)";

  @TempDir Path directory;

  @Test
  void moveNeedsNoConfirmationIfEverySubclassHadTheField() {
    CompiledVersion first = compileVersion(PRODUCTS.formatted("", RATE));
    SimulatedCluster cluster = first.startCluster(1);
    first.evaluate(cluster, "client.create(Loan::new, \"l\")");
    first.evaluate(cluster, RAISE_RATE);
    CompiledVersion second = compileVersion(PRODUCTS.formatted(RATE, ""));

    second.deploy(cluster);

    assertThat(second.evaluate(cluster, RAISE_RATE)).isEqualTo(5);
    first.deploy(cluster);
    second.deploy(cluster);
    assertThat(second.evaluate(cluster, RAISE_RATE)).isEqualTo(6);
  }

  @Test
  void subclassThatLackedTheFieldNeedsAConfirmation() {
    SimulatedCluster cluster = compileVersion(PRODUCTS.formatted("", RATE) + CARD).startCluster(1);

    assertThat(compileVersion(PRODUCTS.formatted(RATE, "") + CARD).tryDeploy(cluster))
        .contains("rate was added with an initial value");
  }

  private CompiledVersion compileVersion(String declarations) {
    return new CompiledVersion(directory, "", "", declarations);
  }
}
