package dev.tenure.core.placement;

import dev.tenure.core.environment.Address;
import dev.tenure.core.map.Assignment;
import dev.tenure.core.map.ClusterMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The weight of each shard and the load of each active node, in one dimension of balancing.
 *
 * <p>A change is <em>worthwhile</em> only if it lowers the sum of the squared loads by a margin. So
 * balancing terminates while the weights stand still, and weights must shift by about half an
 * average shard, which noise does not do, before a change is undone.
 */
final class LoadTable {
  /** Takes the weight of {@code shard} from one node to another. */
  record Shift(int shard, Address source, Address destination) {}

  private final double[] weights;
  private final double meanWeight;
  private final double minUsefulGap;
  private final Map<Address, Double> loads = new LinkedHashMap<>();

  /**
   * Creates a table in which a shard weighs 1, plus its {@code measure} relative to the mean.
   *
   * @param minMean the least divisor, so that differences between negligible measures weigh little
   * @param carriers returns the nodes that carry the weight of a shard with a given assignment
   */
  LoadTable(
      ClusterMap map,
      IntToDoubleFunction measure,
      double minMean,
      Function<Assignment, List<Address>> carriers) {
    double[] measures = IntStream.range(0, map.getShardCount()).mapToDouble(measure).toArray();
    double divisor = Math.max(minMean, Arrays.stream(measures).average().orElseThrow());
    weights = Arrays.stream(measures).map(value -> 1 + value / divisor).toArray();
    meanWeight = Arrays.stream(weights).average().orElseThrow();
    minUsefulGap = Arrays.stream(weights).min().orElseThrow() + meanWeight / 2;
    map.getActiveMembers().forEach(member -> loads.put(member.address(), 0.0));
    for (int shard = 0; shard < weights.length; shard++) {
      for (Address node : carriers.apply(map.getAssignment(shard))) {
        loads.merge(node, weights[shard], Double::sum);
      }
    }
  }

  /** Returns the nodes, starting with the least loaded. */
  List<Address> getNodesByLoad() {
    return loads.keySet().stream().sorted(Comparator.comparingDouble(this::getLoad)).toList();
  }

  /** Returns whether moving the lightest shard between these nodes would be worthwhile. */
  boolean hasUsefulGap(Address source, Address destination) {
    return getLoad(source) - getLoad(destination) > minUsefulGap;
  }

  /**
   * Returns whether {@code shifts} are worthwhile together. One shift is if the loads of its nodes
   * differ by more than the shard's weight plus half the mean weight.
   */
  boolean isWorthwhile(List<Shift> shifts) {
    Map<Address, Double> changes = new LinkedHashMap<>();
    shifts.forEach(shift -> addShift(shift, changes));
    double gain = 0;
    for (Map.Entry<Address, Double> change : changes.entrySet()) {
      double oldLoad = getLoad(change.getKey());
      double newLoad = oldLoad + change.getValue();
      gain += oldLoad * oldLoad - newLoad * newLoad;
    }
    double maxWeight =
        shifts.stream().mapToDouble(shift -> weights[shift.shard()]).max().orElseThrow();
    return gain > maxWeight * meanWeight;
  }

  void applyShift(Shift shift) {
    addShift(shift, loads);
  }

  private double getLoad(Address node) {
    return loads.getOrDefault(node, 0.0);
  }

  private void addShift(Shift shift, Map<Address, Double> totals) {
    totals.merge(shift.source(), -weights[shift.shard()], Double::sum);
    totals.merge(shift.destination(), weights[shift.shard()], Double::sum);
  }
}
