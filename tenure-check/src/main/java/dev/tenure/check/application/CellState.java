package dev.tenure.check.application;

import java.util.List;
import java.util.Map;

/**
 * The effects of actions on one cell.
 *
 * @param deliveryCounts how often the follow-up of each token ran
 * @param earlyTokens the tokens whose follow-up ran before its due time
 */
public record CellState(int counter, Map<Long, Integer> deliveryCounts, List<Long> earlyTokens) {}
