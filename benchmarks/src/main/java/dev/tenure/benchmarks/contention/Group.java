package dev.tenure.benchmarks.contention;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The owner and dominator of a scenario's cells. Each event counts itself in a <em>member</em>,
 * which is one of many cells, and uses a <em>register</em>, which is one of a few contended ones. A
 * client sends an event to the shard of its first context argument.
 */
@Context
public class Group {
  /** The numbers that two registers issued to one event. */
  public record Tickets(long first, long second) {}

  @Id private final String id;
  private final Map<String, Cell> cells = new HashMap<>();

  public Group(String id) {
    this.id = id;
  }

  public void adoptCells(List<Cell> newCells) {
    for (Cell cell : newCells) {
      cells.put(cell.getId(), cell);
    }
  }

  public void assignValue(Cell member, Cell register, int value) {
    member.incrementCount();
    register.setValue(value);
  }

  public long takeTicketAtRegister(Cell register, Cell member) {
    member.incrementCount();
    return register.incrementCount();
  }

  public long takeTicketAtMember(Cell member, Cell register) {
    return takeTicketAtRegister(register, member);
  }

  public Tickets takeTwoTickets(Cell member, Cell firstRegister, Cell secondRegister) {
    member.incrementCount();
    return new Tickets(firstRegister.incrementCount(), secondRegister.incrementCount());
  }

  /** Also counts the event in the member that the register's value selects. Returns that value. */
  public int followValue(Cell member, Cell register, int memberCount) {
    member.incrementCount();
    int value = register.getValue();
    Tenure.findContext(Cell.class, formatCellId(id, Math.floorMod(value, memberCount)))
        .orElseThrow()
        .incrementCount();
    return value;
  }

  public long computeDigest(Cell member, long seed, int roundCount) {
    member.incrementCount();
    return mixBits(seed, roundCount);
  }

  static String formatCellId(String groupId, int cellIndex) {
    return groupId + "-" + cellIndex;
  }

  /** Runs a chain of dependent multiplications, which no compiler can shorten. */
  static long mixBits(long seed, int roundCount) {
    long state = seed;
    for (int round = 0; round < roundCount; round++) {
      state = (state ^ (state >>> 31)) * 0x9E3779B97F4A7C15L + round;
      state = (state ^ (state >>> 29)) * 0x9E3779B97F4A7C15L;
    }
    return state;
  }
}
