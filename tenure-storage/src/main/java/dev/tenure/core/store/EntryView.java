package dev.tenure.core.store;

/** A view of an entry of a {@link SlottedPage}, which is valid until its store changes. */
class EntryView extends UnitView {
  int page;
  int index;
}
