package dev.tenure.core.store;

/**
 * The sizes that shape a {@link UnitStore} in memory. No stored or sent byte depends on them.
 *
 * @param rowBytes the size above which a row spills
 * @param leafBytes the size above which a leaf with several units is split
 * @param branchBytes the size above which a branch page of a tree is split
 * @param segmentBytes the size above which a segment of the index is split
 * @param minSlabBytes the size of the first slabs of a size class
 * @param minCompactionBytes the size below which a {@link RecordLog} is not compacted
 */
public record StoreLayout(
    int rowBytes,
    int leafBytes,
    int branchBytes,
    int segmentBytes,
    int minSlabBytes,
    int minCompactionBytes) {
  /** With its header, a full row or page fills a block of 512 or 1,024 bytes. */
  public static final StoreLayout DEFAULT =
      new StoreLayout(960, 500, 1012, 16 << 10, 1024, 64 << 10);

  /** Makes a few contexts cause the spills, splits and evacuations that otherwise take many. */
  public static final StoreLayout SMALL = new StoreLayout(64, 64, 96, 128, 128, 256);
}
