package dev.tenure.testkit.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.Tenure;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.instrument.ApplicationLoader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A deletion of too many entries is refused for that limit, before it has read them all. */
class LargeDeletionTest {
  private static final ApplicationCode CODE = ApplicationLoader.loadClasses(Table.class);

  @Context
  public static class Table {
    @Id final String id;
    private final Set<Integer> rows = new HashSet<>();

    public Table(String id) {
      this.id = id;
    }

    public void addRows(int start, int count) {
      for (int row = start; row < start + count; row++) {
        rows.add(row);
      }
    }

    public void deleteRows(boolean deletesContext) {
      if (deletesContext) {
        Tenure.deleteContext(this);
      } else {
        rows.clear();
      }
    }
  }

  @Test
  void scanEndsAtTheLimit() {
    SerialCluster cluster = new SerialCluster(CODE, true);
    Ref<Table> table = cluster.client.create(Table::new, "table");
    int rowCount = 2 * Transaction.MAX_UNITS;
    for (int start = 0; start < rowCount; start += rowCount / 10) {
      cluster.client.call(table, Table::addRows, start, rowCount / 10);
    }

    for (boolean deletesContext : List.of(false, true)) {
      assertThatThrownBy(() -> cluster.client.call(table, Table::deleteRows, deletesContext))
          .hasMessageContaining("more than " + Transaction.MAX_UNITS);
      assertThat(cluster.sumLastRangeCosts()).as("scanned rows").isLessThan(rowCount * 3L / 4);
    }
  }
}
