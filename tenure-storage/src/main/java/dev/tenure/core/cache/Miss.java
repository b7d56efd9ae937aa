package dev.tenure.core.cache;

/** A read that a run needs from {@code shard}. */
record Miss(int shard, RangeRead read) {}
