package dev.tenure.server.monitor;

import dev.tenure.core.deployment.VersionedRunner;
import dev.tenure.core.environment.Address;
import dev.tenure.core.environment.EventTrace;
import dev.tenure.core.environment.Tracer;
import dev.tenure.core.request.Reply;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.SpanLimits;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Exports each sampled event as an OpenTelemetry span, with one child span per phase.
 *
 * <p>Sampling precedes the SDK, so an unsampled event costs one random number. The SDK exports from
 * its own thread and drops spans when its queue is full, so a collector cannot block the loop.
 */
public final class OtlpTracer implements Tracer {
  private static final Duration EXPORT_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_ATTRIBUTE_LENGTH = 256;

  private final io.opentelemetry.api.trace.Tracer spanFactory;
  private final double sampleRatio;
  private final VersionedRunner runner;

  private OtlpTracer(SdkTracerProvider provider, double sampleRatio, VersionedRunner runner) {
    this.spanFactory = provider.get("dev.tenure");
    this.sampleRatio = sampleRatio;
    this.runner = runner;
  }

  /** Loads OpenTelemetry and starts its export thread. */
  public static Tracer create(TracingSettings settings, Address node, VersionedRunner runner) {
    OtlpHttpSpanExporter exporter =
        OtlpHttpSpanExporter.builder().setEndpoint(settings.endpoint().toString()).build();
    SdkTracerProvider provider =
        SdkTracerProvider.builder()
            .addResource(
                Resource.builder()
                    .put("service.name", "tenure")
                    .put("service.instance.id", node.toString())
                    .build())
            .setSpanLimits(
                SpanLimits.builder().setMaxAttributeValueLength(MAX_ATTRIBUTE_LENGTH).build())
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter).setScheduleDelay(EXPORT_INTERVAL).build())
            .build();
    return new OtlpTracer(provider, settings.sampleRatio(), runner);
  }

  @Override
  public EventTrace startTrace(byte[] invocation) {
    if (ThreadLocalRandom.current().nextDouble() >= sampleRatio) {
      return EventTrace.UNSAMPLED;
    }
    EventName name = EventName.decode(runner.getApplication(), invocation);
    return new SampledTrace(
        spanFactory
            .spanBuilder(name.method())
            .setNoParent()
            .setSpanKind(SpanKind.SERVER)
            .setAttribute("tenure.context", name.target())
            .startSpan());
  }

  private final class SampledTrace implements EventTrace {
    private final Span eventSpan;
    private Span phaseSpan = Span.getInvalid();
    private @Nullable Phase currentPhase;

    SampledTrace(Span eventSpan) {
      this.eventSpan = eventSpan;
    }

    @Override
    public void enterPhase(Phase phase) {
      if (phase != currentPhase && eventSpan.isRecording()) {
        currentPhase = phase;
        phaseSpan.end();
        phaseSpan =
            spanFactory
                .spanBuilder(phase.name().toLowerCase(Locale.ROOT))
                .setParent(Context.root().with(eventSpan))
                .startSpan();
      }
    }

    @Override
    public void endTrace(String outcome) {
      phaseSpan.end();
      if (outcome.equals(Reply.Status.REFUSED.name())) {
        eventSpan.setStatus(StatusCode.ERROR);
      }
      eventSpan.setAttribute("tenure.outcome", outcome.toLowerCase(Locale.ROOT)).end();
    }
  }
}
