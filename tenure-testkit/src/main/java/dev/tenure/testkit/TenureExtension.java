package dev.tenure.testkit;

import dev.tenure.client.TenureClient;
import dev.tenure.core.commit.ProtocolOptions;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.instrument.ApplicationLoader;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;

/** Resolves the parameters of a {@link TenureTest}. A cluster starts when a test first needs it. */
final class TenureExtension implements ParameterResolver {
  private static final Namespace NAMESPACE = Namespace.create(TenureExtension.class);
  private static final String SEED_PARAMETER = "tenure.seed";

  /** Far below the deadline, so that a call under faults is normally only delayed. */
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(2);

  @Override
  public ExtensionContextScope getTestInstantiationExtensionContextScope(ExtensionContext root) {
    return ExtensionContextScope.TEST_METHOD;
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return List.of(TenureClient.class, SimulatedCluster.class, FaultInjector.class, Random.class)
        .contains(parameter.getParameter().getType());
  }

  @Override
  public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
    ExtensionContext.Store store = context.getStore(NAMESPACE);
    Class<?> type = parameter.getParameter().getType();
    if (type == Random.class) {
      return store.computeIfAbsent(Random.class, _ -> new Random(computeSeed(context)));
    }
    SimulatedCluster cluster =
        store.computeIfAbsent(
            SimulatedCluster.class, _ -> startCluster(context), SimulatedCluster.class);
    if (type == FaultInjector.class) {
      return store.computeIfAbsent(
          FaultInjector.class, _ -> new FaultInjector(cluster, MAX_FAULT_DURATION));
    }
    return type == TenureClient.class ? cluster.getClient() : cluster;
  }

  private static SimulatedCluster startCluster(ExtensionContext context) {
    TenureTest settings =
        AnnotationSupport.findAnnotation(
                context.getRequiredTestClass(), TenureTest.class, context.getEnclosingTestClasses())
            .orElseThrow();
    ApplicationCode application =
        context
            .getRoot()
            .getStore(NAMESPACE)
            .computeIfAbsent(
                List.of(settings.value()),
                _ -> ApplicationLoader.loadClasses(settings.value()),
                ApplicationCode.class);
    SimulatedCluster cluster =
        SimulatedCluster.builder(application)
            .setSeed(computeSeed(context))
            .setNodeCount(settings.nodeCount())
            .configureNodes(config ->
                config
                    .setPlacement(settings.placement())
                    .setProtocolOptions(ProtocolOptions.parse(List.of(settings.disabledFeatures())))
                    .setBalancerEnabled(settings.isBalancerEnabled()))
            .start();
    cluster.setLogListener(System.out::println);
    return cluster;
  }

  private static long computeSeed(ExtensionContext context) {
    return context.getUniqueId().hashCode()
        + context.getConfigurationParameter(SEED_PARAMETER, Long::parseLong).orElse(0L);
  }
}
