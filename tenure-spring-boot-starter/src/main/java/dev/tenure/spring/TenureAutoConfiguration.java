package dev.tenure.spring;

import dev.tenure.client.RequestListener;
import dev.tenure.client.TenureClient;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Metrics;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** Provides a {@link TenureClient}, and integrates it with the libraries on the class path. */
@AutoConfiguration
@EnableConfigurationProperties(TenureProperties.class)
public class TenureAutoConfiguration {
  @Bean("tenureClient")
  @ConditionalOnMissingBean
  TenureClient createClient(
      TenureProperties properties, ObjectProvider<RequestListener> listenerProvider) {
    TenureClient client = properties.createBuilder().build().withRetries(properties.retryTimeout());
    RequestListener listener = listenerProvider.getIfAvailable();
    return listener == null ? client : client.withListener(listener);
  }

  @Bean("tenureRefConverter")
  RefConverter createRefConverter() {
    return new RefConverter();
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterRegistry.class)
  static class MetricsConfiguration {
    @Bean("tenureCallMetrics")
    @ConditionalOnMissingBean
    RequestListener createCallMetrics(ObjectProvider<MeterRegistry> registry) {
      return new CallMetrics(registry.getIfAvailable(() -> Metrics.globalRegistry));
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.boot.actuate.health.HealthIndicator")
  @org.springframework.boot.actuate.autoconfigure.health.ConditionalOnEnabledHealthIndicator(
      "tenure")
  static class Boot3HealthConfiguration {
    @Bean("tenureHealthIndicator")
    org.springframework.boot.actuate.health.HealthIndicator createIndicator(TenureClient client) {
      return () -> {
        HealthReport report = HealthReport.of(client.checkHealth());
        return org.springframework.boot.actuate.health.Health.status(report.status())
            .withDetails(report.details())
            .build();
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "org.springframework.boot.health.contributor.HealthIndicator")
  @org.springframework.boot.health.autoconfigure.contributor.ConditionalOnEnabledHealthIndicator(
      "tenure")
  static class Boot4HealthConfiguration {
    @Bean("tenureHealthIndicator")
    org.springframework.boot.health.contributor.HealthIndicator createIndicator(
        TenureClient client) {
      return () -> {
        HealthReport report = HealthReport.of(client.checkHealth());
        return org.springframework.boot.health.contributor.Health.status(report.status())
            .withDetails(report.details())
            .build();
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(name = "com.fasterxml.jackson.databind.Module")
  static class Jackson2Configuration {
    @Bean("tenureJackson2Module")
    Jackson2RefModule createModule() {
      return new Jackson2RefModule();
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(
      name = "org.springframework.boot.jackson.autoconfigure.JacksonAutoConfiguration")
  static class Jackson3Configuration {
    @Bean("tenureJackson3Module")
    Jackson3RefModule createModule() {
      return new Jackson3RefModule();
    }
  }
}
