package dev.tenure.core.deployment;

import dev.tenure.core.commit.RecoveryMarker;
import dev.tenure.core.execution.Drop;
import dev.tenure.core.execution.Migration;
import dev.tenure.core.execution.RegionalRules;
import dev.tenure.core.execution.StoredShardCount;
import dev.tenure.core.execution.TokenEdit;
import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.CounterCodec;
import dev.tenure.core.unit.SystemContexts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes of the {@link DeploymentEvents} in one run. Each event returns the status
 * that is then current.
 */
final class ApplicationUnits {
  /** Bounds the copies of the descriptor together, which one event writes. */
  private static final int MAX_DESCRIPTOR_COPY_BYTES = 1 << 20;

  private final Transaction transaction;
  private final @Nullable Application running;
  private final int activeVersion;
  private final int ownShard;
  private final ContextUnits own;
  private int shardCount;

  /** {@code running} is the current application if the event reads the descriptor. */
  ApplicationUnits(Transaction transaction, @Nullable Application running, int activeVersion) {
    this.transaction = transaction;
    this.running = running;
    this.activeVersion = activeVersion;
    this.ownShard = transaction.getView().getCoordinatorShard();
    this.own = openShard(ownShard);
  }

  DeploymentStatus installVersion(Application initial) {
    if (own.readUnit(ApplicationKeys.VERSION) != null) {
      return DeploymentStatus.of(readVersion(own));
    }
    byte[] bundle = initial.bundle().getBytes();
    ApplicationVersion version = new ApplicationVersion(1, initial.bundle().getDigest());
    byte[] encodedVersion = ApplicationKeys.encodeVersion(version, VersionHistory.EMPTY);
    if (ownShard == ApplicationKeys.PRIMARY_SHARD) {
      own.writeUnit(ApplicationKeys.DESCRIPTOR, SchemaDescriptor.of(initial).encode());
    } else {

      ContextUnits primary = openShard(ApplicationKeys.PRIMARY_SHARD);
      encodedVersion = readInstalledUnit(primary, ApplicationKeys.VERSION);
      version = ApplicationVersion.decode(encodedVersion);
      if (!version.digest().equals(initial.bundle().getDigest())) {
        bundle = readInstalledUnit(primary, ApplicationKeys.createBundleKey(version.digest()));
      }
      // No deployment completes before the founding's shards are installed, so they have no
      // history.
      if (ownShard >= transaction.getView().getShardLayout().hashShardCount()) {
        joinDeployedVersion(primary, encodedVersion);
      }
    }
    own.writeUnit(ApplicationKeys.createBundleKey(version.digest()), bundle);
    own.writeUnit(ApplicationKeys.VERSION, encodedVersion);
    own.writeUnit(ApplicationKeys.UNORDERED_MEMBERS, CounterCodec.encode(0));
    if (version.digest().equals(initial.bundle().getDigest())) {
      IndexEpochs.recordInitialIndexes(transaction, activeVersion, initial.code().getSchema());
    }
    return DeploymentStatus.of(version);
  }

  DeploymentStatus stageBundle(Application application, Confirmations confirmations) {
    ApplicationVersion current = readVersion(own);
    DeploymentStatus status = DeploymentStatus.of(current);
    if (ownShard == ApplicationKeys.PRIMARY_SHARD) {
      if (!application.bundle().getDigest().equals(current.digest())) {
        ExceptionMessageCheck.checkExceptions(application);
      }
      // The switch checks again. This check refuses the bundle before other shards receive it.
      SchemaDescriptor stored = readDescriptor();
      SchemaDescriptor declared = SchemaDescriptor.of(application);
      stored.evolveTo(
          declared, confirmations, CodeChanges.of(requireRunning(), stored, application, declared));
      status = DeploymentStatus.of(current, stored, /* generationSum= */ 0);
    }
    byte[] previous = own.readUnit(ApplicationKeys.STAGED_DIGEST);
    String previousDigest =
        previous == null ? current.digest() : HexFormat.of().formatHex(previous);
    if (!previousDigest.equals(current.digest())) {
      own.deleteUnit(ApplicationKeys.createBundleKey(previousDigest));
    }
    CodeBundle bundle = application.bundle();
    own.writeUnit(ApplicationKeys.createBundleKey(bundle.getDigest()), bundle.getBytes());
    own.writeUnit(ApplicationKeys.STAGED_DIGEST, HexFormat.of().parseHex(bundle.getDigest()));
    return status;
  }

  DeploymentStatus switchVersion(Application application, Confirmations confirmations) {
    ApplicationVersion current = readVersion(own);
    ApplicationVersion next =
        new ApplicationVersion(current.number() + 1, application.bundle().getDigest());
    SchemaDescriptor stored = readDescriptor();
    SchemaDescriptor declared = SchemaDescriptor.of(application);
    SchemaDescriptor evolved =
        stored.evolveTo(
            declared,
            confirmations,
            CodeChanges.of(requireRunning(), stored, application, declared));
    boolean isSameCode = next.digest().equals(current.digest());
    RegionalRules recordedRules = readHistory().rules();
    RegionalRules rules = recordedRules.isEmpty() ? recordedRules : RegionalRules.getLocal();
    IndexEpochs indexEpochs =
        new IndexEpochs(
            requireRunning().code().getSchema(),
            readHistory(),
            application.code().getSchema(),
            evolved.getPendingDrops(),
            confirmations);
    if (isSameCode
        && !indexEpochs.hasIgnoredIndexes()
        && stored.hasDropsOf(evolved)
        && stored
            .getIdentities()
            .classesWithLostIdentity()
            .equals(evolved.getIdentities().classesWithLostIdentity())
        && rules.equals(recordedRules)) {
      return createSwitchStatus(current, stored);
    }
    writeDescriptor(evolved);
    writeVersion(
        next,
        evolved
            .createHistory(declared)
            .withRules(rules)
            .withIndexBuilds(indexEpochs.applySwitch(transaction, activeVersion, next.number()))
            .withPurges(readHistory(), evolved.getPendingDrops(), next.number()));
    return createSwitchStatus(next, evolved);
  }

  /** Makes this node's regional rules those of the cluster, unless it has any. */
  DeploymentStatus recordRules() {
    ApplicationVersion current = readVersion(own);
    VersionHistory history = readHistory();
    if (history.rules().isEmpty()) {
      writeVersion(current, history.withRules(RegionalRules.getLocal()));
    }
    return DeploymentStatus.of(current);
  }

  /** Upgrades the descriptor, and gives every shard its classes with lost identity. */
  DeploymentStatus recordLostIdentity() {
    ApplicationVersion current = readVersion(own);
    VersionHistory history = readHistory();
    if (history.classesWithLostIdentity() == null) {
      SchemaDescriptor stored = readDescriptor();
      StoredIdentities declared = SchemaDescriptor.of(requireRunning()).getIdentities();
      writeDescriptor(stored);
      writeVersion(
          current, history.withLostIdentity(stored.getIdentities().listLostClassesOf(declared)));
    }
    return DeploymentStatus.of(current);
  }

  /**
   * Records that the drops of version {@code versionNumber} are purged, if that is still current.
   *
   * @throws IllegalStateException if a forced recovery has changed {@code generationSum}, since it
   *     may have lost part of the purge
   */
  DeploymentStatus finishPurge(int versionNumber, long generationSum) {
    ApplicationVersion current = readVersion(own);
    if (current.number() == versionNumber) {
      if (sumGenerations() != generationSum) {
        throw new IllegalStateException("a shard was recovered during the purge");
      }
      SchemaDescriptor stored = readDescriptor();
      Schema schema = requireRunning().code().getSchema();
      // While a hierarchy remains, a migration of its dropped class may have called the others.
      Migration.deleteStates(
          stored.getPendingDrops().stream()
              .filter(drop ->
                  drop.kind() == Drop.Kind.CLASS && schema.findClass(drop.memberId()) == null)
              .map(Drop::classId)
              .toList(),
          transaction);
      writeDescriptor(stored.finishPurge(activeVersion));
    }
    return DeploymentStatus.of(current);
  }

  /**
   * Copies what deployments and edits of tokens have written, and makes the later ones include this
   * added shard.
   */
  private void joinDeployedVersion(ContextUnits primary, byte[] encodedVersion) {
    byte[] historyKey = ApplicationKeys.findHistoryKey(encodedVersion);
    if (historyKey != null) {
      own.writeUnit(historyKey, readInstalledUnit(primary, historyKey));
    }
    // A recovery takes the descriptor from the first shard that has the newest version.
    byte[] descriptor = primary.readUnit(ApplicationKeys.DESCRIPTOR);
    if (descriptor != null && hasDescriptorCopy(ownShard, descriptor)) {
      own.writeUnit(ApplicationKeys.DESCRIPTOR, descriptor);
    }
    TokenEdit.copyCallers(transaction, ApplicationKeys.PRIMARY_SHARD);
    StoredShardCount.recordCoordinator(transaction);
  }

  /** The node's map can change during a run, whose writes must all cover the same shards. */
  private int countShards() {
    if (shardCount == 0) {
      shardCount = StoredShardCount.countShards(transaction);
    }
    return shardCount;
  }

  private static boolean hasDescriptorCopy(int shard, byte[] descriptor) {
    return shard <= Math.max(1, MAX_DESCRIPTOR_COPY_BYTES / descriptor.length);
  }

  private DeploymentStatus createSwitchStatus(
      ApplicationVersion version, SchemaDescriptor descriptor) {
    return DeploymentStatus.of(
        version, descriptor, descriptor.getPendingDrops().isEmpty() ? 0 : sumGenerations());
  }

  private long sumGenerations() {
    List<Long> generations = new ArrayList<>();
    transaction.forEachBatchingMisses(
        IntStream.range(0, countShards()).boxed().toList(),
        shard ->
            generations.add(
                CounterCodec.decode(
                    transaction
                        .openSystemContext(shard, SystemContexts.RESTORE)
                        .readUnit(RecoveryMarker.KEY))));
    return generations.stream().mapToLong(Long::longValue).sum();
  }

  /** Makes {@code next} current on every shard, each of which must store its bundle. */
  private void writeVersion(ApplicationVersion next, VersionHistory history) {
    ApplicationVersion current = readVersion(own);
    byte[] encodedHistory = history.encode();
    byte[] version = ApplicationKeys.encodeVersion(next, history);
    byte[] historyKey = ApplicationKeys.findHistoryKey(version);
    byte[] previousHistoryKey = findHistoryKey();
    for (int shard = 0; shard < countShards(); shard++) {
      ContextUnits units = openShard(shard);
      if (!units.isUnitPresentOrAssume(ApplicationKeys.createBundleKey(next.digest()), true)) {
        throw new IllegalStateException(
            "a concurrent deployment replaced the code that was staged on shard "
                + shard
                + ", or that shard was added meanwhile; deploy again");
      }
      if (!next.digest().equals(current.digest())) {
        units.deleteUnit(ApplicationKeys.createBundleKey(current.digest()));
      }
      if (previousHistoryKey != null && !Arrays.equals(previousHistoryKey, historyKey)) {
        units.deleteUnit(previousHistoryKey);
      }
      if (historyKey != null && !Arrays.equals(previousHistoryKey, historyKey)) {
        units.writeUnit(historyKey, encodedHistory);
      }
      units.writeUnit(ApplicationKeys.VERSION, version);
    }
  }

  private void writeDescriptor(SchemaDescriptor descriptor) {
    byte[] bytes = descriptor.encode();

    for (int shard = 0; shard < countShards(); shard++) {
      if (hasDescriptorCopy(shard, bytes)) {
        openShard(shard).writeUnit(ApplicationKeys.DESCRIPTOR, bytes);
      } else {
        openShard(shard).deleteUnit(ApplicationKeys.DESCRIPTOR);
      }
    }
  }

  private byte @Nullable [] findHistoryKey() {
    return ApplicationKeys.findHistoryKey(readInstalledUnit(own, ApplicationKeys.VERSION));
  }

  private VersionHistory readHistory() {
    byte[] key = findHistoryKey();
    return key == null
        ? ApplicationKeys.getImplicitHistory(readInstalledUnit(own, ApplicationKeys.VERSION))
        : VersionHistory.decode(readInstalledUnit(own, key));
  }

  private SchemaDescriptor readDescriptor() {
    byte[] bytes = openShard(ApplicationKeys.PRIMARY_SHARD).readUnit(ApplicationKeys.DESCRIPTOR);
    return bytes != null && SchemaDescriptor.isCurrentFormat(bytes)
        ? SchemaDescriptor.decode(bytes)
        : SchemaDescriptor.upgradeFormat(
            bytes, SchemaDescriptor.of(requireRunning()), readVersion(own).number());
  }

  private Application requireRunning() {
    if (running == null || !running.bundle().getDigest().equals(readVersion(own).digest())) {
      // The view changed since the running application was loaded.
      throw transaction.abortOnMiss();
    }
    return running;
  }

  private ContextUnits openShard(int shard) {
    return transaction.openSystemContext(shard, SystemContexts.APPLICATION);
  }

  private static ApplicationVersion readVersion(ContextUnits units) {
    return ApplicationVersion.decode(readInstalledUnit(units, ApplicationKeys.VERSION));
  }

  private static byte[] readInstalledUnit(ContextUnits units, byte[] key) {
    byte[] value = units.readUnit(key);
    if (value == null) {
      throw new IllegalStateException(
          "the application is not installed on shard " + units.getShard() + " yet");
    }
    return value;
  }
}
