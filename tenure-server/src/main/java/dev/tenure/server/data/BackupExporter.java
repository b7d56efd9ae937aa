package dev.tenure.server.data;

import dev.tenure.core.backup.BackupFile;
import dev.tenure.core.backup.BackupView;
import dev.tenure.core.deployment.Application;
import dev.tenure.core.deployment.BackupApplication;
import dev.tenure.core.execution.FieldInspection;
import dev.tenure.core.execution.SystemEvents;
import dev.tenure.core.run.EventInput;
import dev.tenure.core.run.RunResult;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.ExceptionCodec;
import dev.tenure.core.value.TreeRecording;
import dev.tenure.instrument.ApplicationLoader;
import dev.tenure.server.http.JsonTreeWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Modifier;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Converts the contexts of a backup to JSON Lines. It reads them through the backup's own
 * application, as events do, and holds one class hierarchy in memory at a time.
 */
public final class BackupExporter {
  private static final int FLUSH_BYTES = 64 << 10;

  private final BackupFile backup;
  private final Application application;
  private final long maxBytes;

  /** {@code maxBytes} limits the stored state that is in memory. */
  public BackupExporter(BackupFile backup, long maxBytes) throws IOException {
    this.backup = backup;
    this.application = BackupApplication.loadApplication(backup, ApplicationLoader::loadClassFiles);
    this.maxBytes = maxBytes;
  }

  public Schema getSchema() {
    return application.code().getSchema();
  }

  /**
   * Writes a line for each instance of {@code model} and of its subclasses, in order of id, and
   * returns their count.
   */
  public int writeContexts(ClassModel model, OutputStream output) throws IOException {
    BackupView view = new BackupView(backup, maxBytes);
    view.loadClass(model.getRootId());
    List<ContextKey> contexts =
        view.listContexts(model.getRootId(), classId -> isInstanceClass(classId, model));
    // The JSON writer flushes its stream after each line.
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (ContextKey context : contexts) {
      byte[] recording = recordFields(context, view);
      JsonTreeWriter.writeLine(
          lines, /* quotesLongs= */ false, tree -> TreeRecording.replayTree(recording, tree));
      if (lines.size() >= FLUSH_BYTES) {
        lines.writeTo(output);
        lines.reset();
      }
    }
    lines.writeTo(output);
    return contexts.size();
  }

  /** The instances of a dropped class remain until the purge reaches them, and have no fields. */
  private boolean isInstanceClass(int classId, ClassModel model) {
    ClassModel concrete = getSchema().findClass(classId);
    return concrete != null
        && !Modifier.isAbstract(concrete.getType().getModifiers())
        && model.getType().isAssignableFrom(concrete.getType());
  }

  private byte[] recordFields(ContextKey context, BackupView view) throws IOException {
    EventInput input =
        new EventInput(
            EventInput.Origin.SYSTEM,
            SystemEvents.encodeInspect(context, FieldInspection.Extent.UNLIMITED),
            ChronoUnit.MICROS.between(Instant.EPOCH, backup.getHeader().startTime()),
            /* randomSeed= */ 0,
            /* stepBudget= */ Long.MAX_VALUE,
            /* isOnEventLoop= */ false);
    RunResult result;
    do {
      result = application.runner().runEvent(input, view);
    } while (view.loadMissedClass());
    if (result instanceof RunResult.Planned planned && !planned.isRejected()) {
      return planned.result();
    }
    String reason =
        switch (result) {
          case RunResult.Planned planned -> ExceptionCodec.readSummary(planned.result()).toString();
          case RunResult.LimitExceeded exceeded -> exceeded.refusal().reason();
          case RunResult.Incomplete _ ->
              "the backup's directory does not lead to a context that it holds";
        };
    throw new IOException(
        "cannot export " + application.runner().describeContext(context) + ": " + reason);
  }
}
