package dev.tenure.server.storage;

import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** One log sync, for Flight Recorder, which records no file write made by {@link LinuxAio}. */
@Name("tenure.LogSync")
@StackTrace(false)
final class LogSyncEvent extends Event {}
