package dev.tenure.spring;

import dev.tenure.client.Outcome;
import dev.tenure.client.RequestListener;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Locale;

/** Records each call in the timer {@code tenure.client.calls}. */
record CallMetrics(MeterRegistry registry) implements RequestListener {
  @Override
  public void onOutcome(Executable method, Outcome<?> outcome, Duration duration) {
    String code = outcome instanceof Outcome.Refused<?> refused ? refused.code().name() : "none";
    Timer.builder("tenure.client.calls")
        .description("Calls of contexts, from submission to the final outcome")
        .tag("class", method.getDeclaringClass().getSimpleName())
        .tag("method", method instanceof Method ? method.getName() : "new")
        .tag("outcome", outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT))
        .tag("code", code.toLowerCase(Locale.ROOT))
        .register(registry)
        .record(duration);
  }
}
