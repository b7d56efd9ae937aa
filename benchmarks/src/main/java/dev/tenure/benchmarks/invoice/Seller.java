package dev.tenure.benchmarks.invoice;

import dev.tenure.Context;
import dev.tenure.Id;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Issues numbered invoices, in two ways that give the same text and write the same fields. */
@Context
public class Seller {
  /** One line of an invoice. */
  public record Line(int quantity, long priceCents) {}

  private static final int GROSS_PERCENT = 119;
  private static final BigDecimal GROSS_FACTOR = BigDecimal.valueOf(GROSS_PERCENT, 2);

  @Id private final String id;
  private long lastNumber;
  private long revenueCents;

  public Seller(String id) {
    this.id = id;
  }

  static long computeGrossCents(List<Line> lines) {
    long netCents = 0;
    for (Line line : lines) {
      netCents += line.quantity() * line.priceCents();
    }
    return (netCents * GROSS_PERCENT + 50) / 100;
  }

  static String describeInvoice(long number, long grossCents) {
    long cents = grossCents % 100;
    return number + " " + grossCents / 100 + (cents < 10 ? ".0" : ".") + cents;
  }

  public String getId() {
    return id;
  }

  public long getRevenueCents() {
    return revenueCents;
  }

  public String issueWithPrimitives(List<Line> lines) {
    long grossCents = computeGrossCents(lines);
    revenueCents += grossCents;
    return describeInvoice(++lastNumber, grossCents);
  }

  public String issueWithLibrary(List<Line> lines) {
    BigDecimal gross =
        lines.stream()
            .map(line ->
                BigDecimal.valueOf(line.priceCents(), 2)
                    .multiply(BigDecimal.valueOf(line.quantity())))
            .reduce(BigDecimal.ZERO, BigDecimal::add)
            .multiply(GROSS_FACTOR)
            .setScale(2, RoundingMode.HALF_UP);
    revenueCents += gross.movePointRight(2).longValueExact();
    return String.format("%d %.2f", ++lastNumber, gross);
  }
}
