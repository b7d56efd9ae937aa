package dev.tenure.check.history;

import dev.tenure.check.application.CellState;
import dev.tenure.check.application.Register;
import java.util.List;
import java.util.Map;

/**
 * The whole state of an idle cluster: the one under test at the end, or a restored one.
 *
 * @param interval when the state was read, or when its backup was taken
 * @param messages for each key, the tokens that a subscriber got, in the order of their first
 *     arrival
 */
public record Snapshot(
    String name,
    Interval interval,
    int version,
    Map<Register, Long> tokens,
    List<CellState> cells,
    List<Long> deadLetterTokens,
    Map<String, List<Long>> messages) {}
