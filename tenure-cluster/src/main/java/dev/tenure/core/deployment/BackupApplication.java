package dev.tenure.core.deployment;

import dev.tenure.core.backup.BackupFile;
import dev.tenure.core.backup.BackupView;
import dev.tenure.core.hook.ApplicationCode;
import dev.tenure.core.unit.SystemContexts;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Loads the application that a backup contains. */
public final class BackupApplication {
  private BackupApplication() {}

  /** {@code loader} validates, rewrites and initializes class files, keyed by binary class name. */
  public static Application loadApplication(
      BackupFile backup, Function<Map<String, byte[]>, ApplicationCode> loader) throws IOException {
    BackupView view = new BackupView(backup, Long.MAX_VALUE);
    view.loadClass(SystemContexts.APPLICATION.getClassId());
    Function<byte[], byte @Nullable []> readUnit =
        key -> view.readUnit(ApplicationKeys.PRIMARY_SHARD, SystemContexts.APPLICATION, key);
    byte[] version = readUnit.apply(ApplicationKeys.VERSION);
    VersionCode code = version == null ? null : VersionCode.read(version, readUnit);
    if (code == null) {
      throw new IOException("the backup has no application: its cluster was still being founded");
    }
    return new ApplicationCache(loader)
        .loadApplication(new CodeBundle(code.bundle()))
        .withHistory(code.history());
  }
}
