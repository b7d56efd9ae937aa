package dev.tenure.core.execution;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.listing.ScanRequest;
import dev.tenure.core.ownership.OwnershipGraph;
import dev.tenure.core.schema.ClassModel;
import dev.tenure.core.schema.Schema;
import dev.tenure.core.transaction.ContextUnits;
import dev.tenure.core.transaction.Transaction;
import dev.tenure.core.unit.ContextKey;
import java.util.ArrayList;
import java.util.List;

/** The read-only system event that applies a {@link ContextFilter}. Its input is a client's. */
final class FilterEvent {
  private FilterEvent() {}

  static byte[] selectIds(ByteReader arguments, ContextTable table, OwnershipGraph graph) {
    ContextFilter filter = ContextFilter.readFrom(arguments);
    List<String> ids = arguments.readList(ByteReader::readString);
    Schema schema = table.getCatalog().getSchema();
    ClassModel model = schema.findClass(filter.classId());
    if (model == null || model.getRootId() != filter.rootId()) {
      throw new IllegalArgumentException(
          "the deployed application has no context class with id "
              + Integer.toHexString(filter.classId()));
    } else if (ids.size() > ScanRequest.MAX_LIMIT) {
      throw new IllegalArgumentException(
          "expected at most " + ScanRequest.MAX_LIMIT + " ids, got " + ids.size());
    }
    Transaction transaction = table.getTransaction();
    transaction.getView().omitLargeFields();
    List<String> selectedIds = new ArrayList<>();
    transaction.forEachBatchingMisses(
        ids,
        id -> {
          ContextUnits context = transaction.openContext(new ContextKey(filter.rootId(), id));
          ClassModel concrete =
              table.getCatalog().isLiveContext(context)
                  ? schema.findClass(context.peekHeader().classId())
                  : null;
          if (concrete != null
              && model.getType().isAssignableFrom(concrete.getType())
              && (!filter.isUnownedOnly() || graph.readOwners(context, 1).isEmpty())) {
            selectedIds.add(id);
          }
        });
    return new ByteWriter()
        .writeList(selectedIds, (id, output) -> output.writeString(id))
        .toByteArray();
  }
}
