package dev.tenure.core.deployment;

import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.SystemContexts;
import java.util.HexFormat;
import java.util.List;

/**
 * The reads and writes of the {@link DeploymentEvents} in one run. Each event returns the version
 * that is then current.
 */
final class ApplicationUnits {
  private final Transaction transaction;
  private final int ownShard;
  private final ContextUnits own;

  ApplicationUnits(Transaction transaction) {
    this.transaction = transaction;
    this.ownShard = transaction.getView().getCoordinatorShard();
    this.own = openShard(ownShard);
  }

  ApplicationVersion installVersion(Application initial) {
    if (own.readUnit(ApplicationKeys.VERSION) != null) {
      return readVersion(own);
    }
    if (ownShard == ApplicationKeys.PRIMARY_SHARD) {
      own.writeUnit(
          ApplicationKeys.DESCRIPTOR, SchemaDescriptor.of(initial.code().getSchema()).encode());
      return writeFirstVersion(
          new ApplicationVersion(1, initial.bundle().getDigest()), initial.bundle().getBytes());
    }
    ContextUnits primary = openShard(ApplicationKeys.PRIMARY_SHARD);
    ApplicationVersion version = readVersion(primary);
    byte[] bundle =
        version.digest().equals(initial.bundle().getDigest())
            ? initial.bundle().getBytes()
            : readInstalledUnit(primary, ApplicationKeys.createBundleKey(version.digest()));
    return writeFirstVersion(version, bundle);
  }

  private ApplicationVersion writeFirstVersion(ApplicationVersion version, byte[] bundle) {
    own.writeUnit(ApplicationKeys.createBundleKey(version.digest()), bundle);
    own.writeUnit(ApplicationKeys.VERSION, version.encode());
    return version;
  }

  ApplicationVersion stageBundle(Application application, List<String> droppedNames) {
    ApplicationVersion current = readVersion(own);
    if (ownShard == ApplicationKeys.PRIMARY_SHARD) {
      // The switch checks again. This check refuses the bundle before other shards receive it.
      evolveDescriptor(application, droppedNames);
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
    return current;
  }

  ApplicationVersion switchVersion(Application application, List<String> droppedNames) {
    ApplicationVersion current = readVersion(own);
    ApplicationVersion next =
        new ApplicationVersion(current.number() + 1, application.bundle().getDigest());
    if (next.digest().equals(current.digest())) {
      return current;
    }
    own.writeUnit(ApplicationKeys.DESCRIPTOR, evolveDescriptor(application, droppedNames).encode());
    for (int shard = 0; shard < transaction.getView().getShardCount(); shard++) {
      ContextUnits units = openShard(shard);
      if (!units.isUnitPresentOrAssume(ApplicationKeys.createBundleKey(next.digest()), true)) {
        throw new IllegalStateException(
            "a concurrent deployment replaced the code that was staged on shard "
                + shard
                + "; deploy again");
      }
      units.deleteUnit(ApplicationKeys.createBundleKey(current.digest()));
      units.writeUnit(ApplicationKeys.VERSION, next.encode());
    }
    return next;
  }

  private SchemaDescriptor evolveDescriptor(Application application, List<String> droppedNames) {
    return SchemaDescriptor.decode(readInstalledUnit(own, ApplicationKeys.DESCRIPTOR))
        .evolveTo(application.code().getSchema(), droppedNames);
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
