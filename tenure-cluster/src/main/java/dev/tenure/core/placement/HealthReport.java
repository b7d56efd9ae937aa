package dev.tenure.core.placement;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.environment.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The symptoms that {@code node} observes. A node without any sends no report.
 *
 * @param stallWindows one for each window of the {@link StallMeter}, shortest first, or none
 * @param coreWaitUs its median stall, which is positive exactly if its replicas are under load, and
 *     its compilers do not compete with it for a warm-up
 * @param isUnreachable whether its peers, or their clients, cannot connect to it
 * @param leadsHotShard whether its handover would delay many events
 */
record HealthReport(
    Address node,
    List<StallWindow> stallWindows,
    int coreWaitUs,
    List<LinkFault> linkFaults,
    boolean isUnreachable,
    boolean leadsHotShard) {

  /** The mean stall of the ticks in a window, and whether many of them were late. */
  record StallWindow(int meanStallUs, boolean isSustained) {}

  /** The recent gaps in the pongs of {@code peer}, and whether the current one is a timeout. */
  record LinkFault(Address peer, int gapCount, boolean isSilent) {}

  static HealthReport readFrom(ByteReader reader) {
    Address node = Address.readFrom(reader);
    List<StallWindow> windows =
        reader.readList(_ -> new StallWindow(reader.readVarInt(), reader.readBoolean()));
    if (!windows.isEmpty() && windows.size() != StallMeter.WINDOW_COUNT) {
      throw new MalformedDataException("a health report has " + windows.size() + " stall windows");
    }
    return new HealthReport(
        node,
        windows,
        reader.readVarInt(),
        reader.readList(_ ->
            new LinkFault(Address.readFrom(reader), reader.readVarInt(), reader.readBoolean())),
        reader.readBoolean(),
        reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    node.writeTo(writer);
    writer
        .writeList(
            stallWindows,
            (window, _) ->
                writer.writeVarInt(window.meanStallUs()).writeBoolean(window.isSustained()))
        .writeVarInt(coreWaitUs)
        .writeList(
            linkFaults,
            (fault, _) -> {
              fault.peer().writeTo(writer);
              writer.writeVarInt(fault.gapCount()).writeBoolean(fault.isSilent());
            })
        .writeBoolean(isUnreachable)
        .writeBoolean(leadsHotShard);
  }

  boolean hasSymptoms() {
    return hasUrgentSymptoms() || coreWaitUs > 0;
  }

  /** Waits for a core are not urgent, and every loop under load reports them. */
  boolean hasUrgentSymptoms() {
    return !stallWindows.isEmpty() || !linkFaults.isEmpty() || isUnreachable;
  }

  @Nullable LinkFault findLinkFault(Address peer) {
    return linkFaults.stream().filter(fault -> fault.peer().equals(peer)).findFirst().orElse(null);
  }
}
