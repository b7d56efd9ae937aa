package dev.tenure.core.transaction;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.run.PageSink;
import dev.tenure.core.store.SlottedPage;
import dev.tenure.core.unit.Header;
import dev.tenure.core.unit.Unit;
import dev.tenure.core.unit.UnitKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored header and the page of one context, which are read in place. It knows nothing of a
 * run's writes or guards. As the superclass of {@link ContextUnits}, it costs no object of its own.
 */
abstract class ContextRow implements PageSink {
  /** Valid if {@link #hasStoredHeader}. */
  final Header.Fields storedHeader = new Header.Fields();

  // See PageSink.
  private byte @Nullable [] pageData;
  private int page;
  private int endKind;

  // The slice of the stored header, which is in the page unless it has an array of its own.
  private byte @Nullable [] headerData;
  private int headerOffset;
  private int headerLength;

  /** Returns a reader of the slice that is valid until the next call. */
  abstract ByteReader openReader(byte[] data, int offset, int length);

  @Override
  public final void setPage(byte[] data, int page, int endKind) {
    this.pageData = data;
    this.page = page;
    this.endKind = endKind;
  }

  final void clearRow() {
    pageData = null;
    endKind = 0;
    headerData = null;
    headerLength = 0;
  }

  final boolean hasPage() {
    return endKind > 0;
  }

  final byte[] getPageData() {
    return pageData == null ? UnitKeys.MIN : pageData;
  }

  /** Returns whether the page has the unit at {@code unitKey} if that is present. */
  final boolean isInPage(byte[] unitKey) {
    return hasPage() && (unitKey[0] & 0xFF) < endKind;
  }

  /** Returns whether the page has every unit below {@code to}. */
  final boolean isRangeInPage(byte[] to) {
    return isInPage(to) || (hasPage() && to.length == 1 && (to[0] & 0xFF) == endKind);
  }

  /** Returns the index of {@code unitKey} in the page, or a negative number if it is absent. */
  final int findIndex(byte[] unitKey) {
    return SlottedPage.findKey(getPageData(), page, 0, unitKey, 0, unitKey.length);
  }

  /** Returns the index of the first key of {@code kind} that {@code filter} accepts, or -1. */
  final int findFirstIndex(byte[] kind, ContextUnits.KeyFilter filter) {
    int count = SlottedPage.getCount(getPageData(), page);
    for (int index = SlottedPage.findCeiling(getPageData(), page, kind); index < count; index++) {
      int keyOffset = getKeyOffset(index);
      if (getPageData()[keyOffset] != kind[0]) {
        break;
      } else if (filter.acceptsKey(getPageData(), keyOffset, getValueOffset(index) - keyOffset)) {
        return index;
      }
    }
    return -1;
  }

  final int getKeyOffset(int index) {
    return SlottedPage.getKeyOffset(getPageData(), page, index);
  }

  final int getValueOffset(int index) {
    return SlottedPage.getValueOffset(getPageData(), page, index);
  }

  final int getValueEnd(int index) {
    return SlottedPage.getStart(getPageData(), page, index + 1);
  }

  /**
   * Copies up to {@code limit} units in {@code [from, to)}, a range that {@link #isRangeInPage}.
   */
  final List<Unit> listPageUnits(byte[] from, byte[] to, boolean isDescending, int limit) {
    int start = SlottedPage.findCeiling(getPageData(), page, from);
    int end = SlottedPage.findCeiling(getPageData(), page, to);
    int count = Math.min(limit, end - start);
    if (count <= 0) {
      return List.of();
    }
    List<Unit> units = new ArrayList<>(count);
    SlottedPage.readUnits(
        getPageData(),
        page,
        isDescending ? end - 1 : start,
        isDescending ? -1 : 1,
        count,
        Long.MAX_VALUE,
        units);
    return units;
  }

  final boolean hasStoredHeader() {
    return headerLength > 0;
  }

  final boolean isStoredResident() {
    return hasStoredHeader() && storedHeader.isResident();
  }

  final @Nullable Header decodeStoredHeader() {
    return hasStoredHeader() ? storedHeader.toHeader() : null;
  }

  /** Reads the header from the page, if the page has one. */
  final void loadPageHeader() {
    if (SlottedPage.getCount(getPageData(), page) > 0
        && getPageData()[getKeyOffset(0)] == UnitKeys.HEADER[0]) {
      int offset = getValueOffset(0);
      readHeader(getPageData(), offset, getValueEnd(0) - offset);
    }
  }

  final void setStoredHeader(byte @Nullable [] value) {
    if (value != null) {
      headerData = value;
      readHeader(value, 0, value.length);
    }
  }

  final void writeHeaderGuard(FootprintWriter footprint) {
    footprint.writeHeaderGuard(
        headerData == null ? getPageData() : headerData, headerOffset, headerLength);
  }

  private void readHeader(byte[] data, int offset, int length) {
    headerOffset = offset;
    headerLength = length;
    storedHeader.readFrom(openReader(data, offset, length));
  }
}
