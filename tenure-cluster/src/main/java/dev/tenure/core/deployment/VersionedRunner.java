package dev.tenure.core.deployment;

import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.refusal.Refusal;
import dev.tenure.core.refusal.RefusalCause;
import dev.tenure.core.run.CacheMissException;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.EventRunner;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.VersionPin;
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
import java.util.function.BiFunction;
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
      int number, byte[] encodedVersion, Application application, ContextClaims claims) {}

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
    this(new ApplicationCache(loader), initialBundle);
  }

  private VersionedRunner(ApplicationCache applications, CodeBundle initialBundle) {
    this.applications = applications;
    initial = applications.loadApplication(initialBundle);
    deploymentEvents = new DeploymentEvents(applications, initial);
    latest = new LoadedVersion(0, new byte[0], initial, createClaims(new byte[0]));
  }

  /**
   * Returns a runner for another loop of this process. It shares the loaded classes, and follows
   * the version of that loop's replicas.
   */
  public VersionedRunner createSibling() {
    return new VersionedRunner(applications, initial.bundle());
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

  @Override
  public @Nullable Refusal findVersionRefusal(
      byte[] payload, BiFunction<ContextKey, byte[], byte @Nullable []> units) {
    VersionPin pin = VersionPin.findInPayload(payload);
    byte[] version =
        pin == null ? null : units.apply(SystemContexts.APPLICATION, ApplicationKeys.VERSION);
    VersionPin current =
        version == null ? null : VersionPin.ofDigest(ApplicationVersion.decode(version).digest());
    return current == null || current.equals(pin) ? null : current.createRefusal();
  }

  @Override
  public List<Long> computeAliasHashes(byte[] payload) {
    return latest.application.runner().computeAliasHashes(payload);
  }

  @Override
  public @Nullable String findMethodName(int methodId) {
    return latest.application.runner().findMethodName(methodId);
  }

  @Override
  public boolean needsInstallation() {
    return true;
  }

  @Override
  public boolean hasDroppedSubclass(int rootId) {
    return latest.application.runner().hasDroppedSubclass(rootId);
  }

  @Override
  public String describeContext(ContextKey context) {
    return latest.application.runner().describeContext(context);
  }

  Application loadApplication(CodeBundle bundle) {
    return applications.loadApplication(bundle);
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
    return input.isShort()
        ? RunResult.Incomplete.NEEDS_WORKER
        : loadAndRunEvent(version, input, view);
  }

  private RunResult loadAndRunEvent(byte[] version, EventInput input, StateView view) {
    VersionCode code =
        VersionCode.read(
            version,
            key -> view.readUnit(view.getCoordinatorShard(), SystemContexts.APPLICATION, key));
    if (code == null) {
      // A deployment was applied between the reads.
      return RunResult.Incomplete.CACHE_MISS;
    }
    LoadedVersion loaded;
    try {
      loaded = loadVersion(code);
    } catch (IllegalArgumentException e) {
      return new RunResult.LimitExceeded(
          new Footprint(
              new ArrayList<>(
                  List.of(createClaims(version).withShard(view.getCoordinatorShard())))),
          RefusalCause.RUN_LIMIT.createRefusal(String.valueOf(e.getMessage())));
    }
    return runWithVersion(loaded, input, view);
  }

  boolean isInitialCode(ApplicationVersion version) {
    return version.digest().equals(initial.bundle().getDigest());
  }

  boolean isLatestVersion(byte[] version) {
    return Arrays.equals(version, latest.encodedVersion);
  }

  /** Loads {@code code} ahead of its events, and makes it the one that runs on the event loop. */
  void activateVersion(VersionCode code) {
    latest = loadVersion(code);
  }

  private LoadedVersion loadVersion(VersionCode code) {
    byte[] version = code.version();
    Application application =
        applications.loadApplication(new CodeBundle(code.bundle())).withHistory(code.history());
    LoadedVersion loaded =
        new LoadedVersion(
            ApplicationVersion.decode(version).number(),
            version,
            application,
            createClaims(version));
    return publishVersion(loaded);
  }

  /** Concurrent loads of one version share the first, whose rules check records its refusals. */
  private synchronized LoadedVersion publishVersion(LoadedVersion loaded) {
    if (isLatestVersion(loaded.encodedVersion)) {
      return latest;
    }
    if (loaded.number >= latest.number) {
      latest = loaded;
    }
    return loaded;
  }

  private static RunResult runWithVersion(LoadedVersion version, EventInput input, StateView view) {
    RunResult result = runPinnedEvent(version.application, input, view);
    ContextClaims claims = version.claims.withShard(view.getCoordinatorShard());
    if (input.isOnEventLoop()) {
      // The caller has just read the version.
      claims.markValidAt(view.getWriteSequence());
    }
    if (result instanceof RunResult.Planned planned) {
      planned.footprint().contexts().addFirst(claims);
    } else if (result instanceof RunResult.LimitExceeded exceeded) {
      exceeded.footprint().contexts().addFirst(claims);
    }
    return result;
  }

  /** Runs the event, unless a {@link VersionPin} decides it. */
  private static RunResult runPinnedEvent(
      Application application, EventInput input, StateView view) {
    VersionPin pin =
        input.origin() == EventInput.Origin.CLIENT
            ? VersionPin.findInPayload(input.payload())
            : null;
    if (pin != null) {
      VersionPin current = VersionPin.ofDigest(application.bundle().getDigest());
      if (!pin.equals(current)) {
        return new RunResult.LimitExceeded(
            new Footprint(new ArrayList<>()), current.createRefusal());
      } else if (VersionPin.isQuery(input.payload())) {
        return new RunResult.Planned(new Footprint(new ArrayList<>()), false, new byte[0]);
      }
    }
    return application.runner().runEvent(input, view);
  }

  private static ContextClaims createClaims(byte[] version) {
    Claim claim = new Claim(ApplicationKeys.VERSION, Guard.ofValue(version), Effect.NONE);
    return new ContextClaims(0, SystemContexts.APPLICATION, 0, List.of(claim));
  }
}
