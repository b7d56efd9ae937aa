package dev.tenure.core.deployment;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.unit.Claim;
import dev.tenure.core.unit.ContextClaims;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.Effect;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.Guard;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs each event with the version of the application that its coordinator's shard stores.
 * Thread-safe.
 *
 * <p>The version is ordinary state. Every event reads its coordinator's version unit, and one event
 * writes that unit on all shards, so strict serializability orders every event before or after a
 * deployment. A run uses one class loader from start to end, and one that used the old version
 * fails validation afterwards and is planned again. The claim is local, and so costs no message.
 */
public final class VersionedRunner implements EventRunner {
  /** A loaded version, with the claim that its runs share. */
  @SuppressWarnings("ArrayRecordComponent")
  private record LoadedVersion(
      int number, byte[] encodedVersion, Application application, List<Claim> claims) {}

  private final ApplicationCache applications;
  private final Application initial;
  private final DeploymentEvents deploymentEvents;

  /** The highest version that this node has loaded, or the initial application as number 0. */
  private volatile LoadedVersion latest;

  /**
   * Loads {@code initialBundle}, which becomes version 1 if this node founds the cluster.
   *
   * @param loader validates, rewrites and initializes class files, keyed by binary class name
   * @throws IllegalArgumentException if {@code initialBundle} is not a valid application
   */
  public VersionedRunner(
      CodeBundle initialBundle, Function<Map<String, byte[]>, ApplicationCode> loader) {
    applications = new ApplicationCache(loader);
    initial = applications.loadApplication(initialBundle);
    deploymentEvents = new DeploymentEvents(applications, initial);
    latest = new LoadedVersion(0, new byte[0], initial, List.of());
  }

  /** Returns the newest application that this node has loaded. */
  public Application getApplication() {
    return latest.application;
  }

  @Override
  public RunResult runEvent(EventInput input, StateView view) {
    try {
      return DeploymentEvents.isDeploymentEvent(input)
          ? deploymentEvents.runEvent(input, view)
          : runApplicationEvent(input, view);
    } catch (CacheMissException _) {
      // A run on a worker can outlast this node's leadership, and then its own shard is remote.
      return RunResult.Incomplete.CACHE_MISS;
    }
  }

  @Override
  public @Nullable ContextKey findDominator(EventInput input, StateView view) {
    return latest.application.runner().findDominator(input, view);
  }

  private RunResult runApplicationEvent(EventInput input, StateView view) {
    byte[] version =
        view.readUnit(
            view.getCoordinatorShard(), SystemContexts.APPLICATION, ApplicationKeys.VERSION);
    LoadedVersion loaded = latest;
    if (Arrays.equals(version, loaded.encodedVersion)) {
      return runWithVersion(loaded, input, view);
    } else if (version == null) {
      // The cluster is being founded. The run is repeated until the installation has committed.
      return RunResult.Incomplete.CACHE_MISS;
    }
    return input.isOnEventLoop()
        ? RunResult.Incomplete.NEEDS_WORKER
        : loadAndRunEvent(version, input, view);
  }

  private RunResult loadAndRunEvent(byte[] version, EventInput input, StateView view) {
    byte[] bundleKey = ApplicationKeys.createBundleKey(ApplicationVersion.decode(version).digest());
    byte[] bundle =
        view.readUnit(view.getCoordinatorShard(), SystemContexts.APPLICATION, bundleKey);
    if (bundle == null) {
      // A deployment was applied between the two reads.
      return RunResult.Incomplete.CACHE_MISS;
    }
    LoadedVersion loaded;
    try {
      loaded = loadBundle(version, bundle);
    } catch (IllegalArgumentException e) {
      return new RunResult.LimitExceeded(
          addClaims(new Footprint(List.of()), createClaims(version), view),
          String.valueOf(e.getMessage()),
          /* isStepLimit= */ false);
    }
    return runWithVersion(loaded, input, view);
  }

  boolean isInitialCode(ApplicationVersion version) {
    return version.digest().equals(initial.bundle().getDigest());
  }

  boolean isLatestVersion(byte[] version) {
    return Arrays.equals(version, latest.encodedVersion);
  }

  /**
   * Loads {@code version} ahead of its events, and makes it the one that runs on the event loop.
   */
  void activateVersion(byte[] version, byte[] bundle) {
    latest = loadBundle(version, bundle);
  }

  private LoadedVersion loadBundle(byte[] version, byte[] bundle) {
    Application application = applications.loadApplication(new CodeBundle(bundle));
    LoadedVersion loaded =
        new LoadedVersion(
            ApplicationVersion.decode(version).number(),
            version,
            application,
            createClaims(version));
    // Only speed depends on this field, so a lost update is harmless.
    if (loaded.number >= latest.number) {
      latest = loaded;
    }
    return loaded;
  }

  private static RunResult runWithVersion(LoadedVersion version, EventInput input, StateView view) {
    RunResult result = version.application.runner().runEvent(input, view);
    if (result instanceof RunResult.Planned planned) {
      return new RunResult.Planned(
          addClaims(planned.footprint(), version.claims, view),
          planned.isRejected(),
          planned.result());
    } else if (result instanceof RunResult.LimitExceeded exceeded) {
      return new RunResult.LimitExceeded(
          addClaims(exceeded.footprint(), version.claims, view),
          exceeded.reason(),
          exceeded.isStepLimit());
    }
    return result;
  }

  private static List<Claim> createClaims(byte[] version) {
    return List.of(new Claim(ApplicationKeys.VERSION, Guard.ofValue(version), Effect.NONE));
  }

  private static Footprint addClaims(Footprint footprint, List<Claim> claims, StateView view) {
    List<ContextClaims> contexts = new ArrayList<>(footprint.contexts().size() + 1);
    contexts.add(
        new ContextClaims(view.getCoordinatorShard(), SystemContexts.APPLICATION, 0, claims));
    contexts.addAll(footprint.contexts());
    return new Footprint(contexts);
  }
}
