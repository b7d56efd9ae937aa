package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.hook.RunAbortedError;
import dev.tenure.core.hook.RunScope;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.run.StateView;
import dev.tenure.core.schema.Invocation;
import dev.tenure.core.transaction.CounterProfiles;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.Footprint;
import dev.tenure.core.unit.SystemContexts;
import dev.tenure.core.value.ExceptionCodec;
import java.util.ArrayList;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The system events that change the {@link SystemContexts#APPLICATION} context. Each is idempotent.
 * A committed one returns the current {@link DeploymentStatus}.
 *
 * <ul>
 *   <li><em>Install</em> gives a shard of a new cluster its first version. The primary shard takes
 *       its leader's initial application, and every other shard copies the primary's.
 *   <li><em>Stage</em> stores a bundle on one shard, and loads it on that shard's leader.
 *   <li><em>Switch</em> makes the staged bundle current on all shards. Its prepares carry no code,
 *       so it holds the version units for only two replication rounds.
 *   <li><em>Finish purge</em> records on the primary shard that dropped state is erased.
 *   <li><em>Record rules</em> fixes the cluster's regional rules when an event first needs them.
 *       From then on, each switch replaces them with those of the node that runs it.
 *   <li><em>Record lost identity</em> completes the history of a version that an earlier release
 *       stored, when an event first needs it.
 * </ul>
 */
final class DeploymentEvents {
  private static final int INSTALL = 1;
  private static final int STAGE = 2;
  private static final int SWITCH = 3;
  private static final int FINISH_PURGE = 4;
  private static final int RECORD_RULES = 5;
  private static final int RECORD_LOST_IDENTITY = 6;

  private final ApplicationCache applications;
  private final Application initial;

  DeploymentEvents(ApplicationCache applications, Application initial) {
    this.applications = applications;
    this.initial = initial;
  }

  static byte[] encodeInstall() {
    return Invocation.ofSystemEvent(SystemContexts.APPLICATION, INSTALL, new byte[0]).encode();
  }

  static byte[] encodeRecordRules() {
    return Invocation.ofSystemEvent(SystemContexts.APPLICATION, RECORD_RULES, new byte[0]).encode();
  }

  static byte[] encodeRecordLostIdentity() {
    return Invocation.ofSystemEvent(SystemContexts.APPLICATION, RECORD_LOST_IDENTITY, new byte[0])
        .encode();
  }

  static byte[] encodeStage(CodeBundle bundle, Confirmations confirmations) {
    return encodeEvent(STAGE, bundle, confirmations);
  }

  static byte[] encodeSwitch(CodeBundle bundle, Confirmations confirmations) {
    return encodeEvent(SWITCH, bundle, confirmations);
  }

  static byte[] encodeFinishPurge(int versionNumber, long generationSum) {
    return Invocation.ofSystemEvent(
            SystemContexts.APPLICATION,
            FINISH_PURGE,
            new ByteWriter().writeInt(versionNumber).writeVarLong(generationSum).toByteArray())
        .encode();
  }

  private static byte[] encodeEvent(
      int eventNumber, CodeBundle bundle, Confirmations confirmations) {
    ByteWriter arguments = new ByteWriter().writeBytes(bundle.getBytes());
    confirmations.writeTo(arguments);
    return Invocation.ofSystemEvent(
            SystemContexts.APPLICATION, eventNumber, arguments.toByteArray())
        .encode();
  }

  static boolean isDeploymentEvent(EventInput input) {
    try {
      return input.origin() == EventInput.Origin.SYSTEM
          && Invocation.decode(input.payload()).target().equals(SystemContexts.APPLICATION);
    } catch (MalformedDataException _) {
      // The application's runner rejects the payload.
      return false;
    }
  }

  RunResult runEvent(EventInput input, StateView view) {
    if (input.isShort()) {
      return RunResult.Incomplete.NEEDS_WORKER;
    }
    Function<ApplicationUnits, DeploymentStatus> event;
    Application running;
    try {
      Invocation invocation = Invocation.decode(input.payload());
      event = decodeEvent(invocation);
      running = loadRunningApplication(view, invocation.methodId());
    } catch (IllegalArgumentException | MalformedDataException e) {
      return createRejection(new Footprint(new ArrayList<>()), e);
    }
    try (RunScope scope = RunScope.openWithoutEvent(Long.MAX_VALUE);
        Transaction transaction =
            new Transaction(view, /* isViewAtomic= */ false, scope, new CounterProfiles())) {
      try {
        byte[] status =
            event.apply(new ApplicationUnits(transaction, running, input.activeVersion())).encode();
        return new RunResult.Planned(transaction.buildFootprint(true), false, status);
      } catch (RunAbortedError _) {
        return RunResult.Incomplete.CACHE_MISS;
      } catch (RuntimeException e) {
        return createRejection(transaction.buildFootprint(false), e);
      }
    }
  }

  /** Loading runs static initializers in scopes of their own, so it precedes the event's scope. */
  private Function<ApplicationUnits, DeploymentStatus> decodeEvent(Invocation invocation) {
    if (invocation.methodId() == INSTALL) {
      return units -> units.installVersion(initial);
    } else if (invocation.methodId() == RECORD_RULES) {
      return ApplicationUnits::recordRules;
    } else if (invocation.methodId() == RECORD_LOST_IDENTITY) {
      return ApplicationUnits::recordLostIdentity;
    }
    ByteReader arguments = new ByteReader(invocation.arguments());
    if (invocation.methodId() == FINISH_PURGE) {
      int versionNumber = arguments.readInt();
      long generationSum = arguments.readVarLong();
      return units -> units.finishPurge(versionNumber, generationSum);
    }
    Application application = applications.loadApplication(new CodeBundle(arguments.readBytes()));
    Confirmations confirmations = Confirmations.readFrom(arguments);
    return switch (invocation.methodId()) {
      case STAGE -> units -> units.stageBundle(application, confirmations);
      case SWITCH -> units -> units.switchVersion(application, confirmations);
      default ->
          throw new MalformedDataException(
              "there is no deployment event with number " + invocation.methodId());
    };
  }

  /** Returns the current application if the event with {@code eventNumber} can need it. */
  private @Nullable Application loadRunningApplication(StateView view, int eventNumber) {
    Function<byte[], byte @Nullable []> readUnit =
        key -> view.readUnit(view.getCoordinatorShard(), SystemContexts.APPLICATION, key);
    byte[] version = readUnit.apply(ApplicationKeys.VERSION);
    boolean readsDescriptor =
        eventNumber == RECORD_LOST_IDENTITY
            || (view.getCoordinatorShard() == ApplicationKeys.PRIMARY_SHARD
                && (eventNumber == STAGE || eventNumber == SWITCH || eventNumber == FINISH_PURGE));
    if (version == null || !readsDescriptor) {
      return null;
    }
    VersionCode code = VersionCode.read(version, readUnit);
    return code == null ? null : loadDeclarations(new CodeBundle(code.bundle()));
  }

  /** An application that an earlier release stored can be replaced even if it no longer loads. */
  private Application loadDeclarations(CodeBundle bundle) {
    try {
      return applications.loadApplication(bundle);
    } catch (IllegalArgumentException _) {
      return applications.loadApplication(DeclarationStubs.createBundle(bundle)).toStubOf(bundle);
    }
  }

  private static RunResult createRejection(Footprint footprint, RuntimeException reason) {
    String message = Objects.requireNonNullElseGet(reason.getMessage(), reason::toString);
    return new RunResult.Planned(footprint, true, ExceptionCodec.encodeMessage(message));
  }
}
