package dev.tenure.benchmarks;

import dev.tenure.benchmarks.bank.BankScenario;
import dev.tenure.benchmarks.collection.CollectionScenario;
import dev.tenure.benchmarks.contention.AssignedFieldScenario;
import dev.tenure.benchmarks.contention.ConvoyScenario;
import dev.tenure.benchmarks.contention.CpuScenario;
import dev.tenure.benchmarks.contention.DependentFootprintScenario;
import dev.tenure.benchmarks.contention.TwoHotUnitsScenario;
import dev.tenure.benchmarks.harness.LoadOptions;
import dev.tenure.benchmarks.harness.ResultLog;
import dev.tenure.benchmarks.harness.SystemOptions;
import dev.tenure.benchmarks.invoice.InvoiceScenario;
import dev.tenure.benchmarks.scenario.Scenario;
import dev.tenure.benchmarks.scenario.ScenarioRunner;
import dev.tenure.benchmarks.scenario.SqlScenario;
import dev.tenure.benchmarks.tpcc.TpccScenario;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmark scenario}. */
@Command(
    name = "scenario",
    description = "Run applications other than registration, one after another on one cluster.")
final class ScenarioCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "SCENARIO",
      description = "By default, all that the system supports: ${COMPLETION-CANDIDATES}.")
  List<ScenarioName> names = new ArrayList<>();

  @Option(
      names = "--warehouses",
      paramLabel = "COUNT",
      description = "The number of TPC-C warehouses.")
  int warehouseCount = 40;

  @Mixin LoadOptions load = new LoadOptions();
  @Mixin SystemOptions system = new SystemOptions();
  @Mixin ResultLog results = new ResultLog();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    load.validateRanges();
    Map<String, Scenario> scenarios = new LinkedHashMap<>();
    for (ScenarioName name : names.isEmpty() ? List.of(ScenarioName.values()) : names) {
      Scenario scenario = createScenario(name);
      if (system.postgresVariant == null || scenario instanceof SqlScenario) {
        scenarios.put(name.toString(), scenario);
      } else if (!names.isEmpty()) {
        throw new IllegalArgumentException(name + " has no PostgreSQL implementation");
      }
    }
    new ScenarioRunner(system, load, results).runScenarios(scenarios);
    return results.getExitStatus();
  }

  Scenario createScenario(ScenarioName name) {
    return switch (name) {
      case ASSIGNED_FIELD -> new AssignedFieldScenario(load);
      case CONVOY -> new ConvoyScenario(load);
      case TWO_HOT_UNITS -> new TwoHotUnitsScenario(load);
      case DEPENDENT_FOOTPRINT -> new DependentFootprintScenario(load);
      case CPU -> new CpuScenario(load);
      case SMALL_COLLECTION -> new CollectionScenario(load, 100);
      case LARGE_COLLECTION -> new CollectionScenario(load, load.scaleCount(1_000_000, 1_000));
      case PRIMITIVE_INVOICES -> new InvoiceScenario(load, /* usesLibrary= */ false);
      case LIBRARY_INVOICES -> new InvoiceScenario(load, /* usesLibrary= */ true);
      case BANK -> new BankScenario(load);
      case TPCC -> new TpccScenario(load, warehouseCount);
    };
  }
}
