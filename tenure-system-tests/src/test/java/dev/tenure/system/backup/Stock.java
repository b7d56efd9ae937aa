package dev.tenure.system.backup;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Indexed;
import java.util.ArrayList;
import java.util.List;

/** The application of {@link StoredGrowthTest}. The fixtures have its code. */
@Context
public class Stock {
  static final int LIMIT = 1_000;

  @Id final String id;
  private final List<Buyer> buyers = new ArrayList<>();
  private int sold;

  public Stock(String id) {
    this.id = id;
  }

  public void addBuyer(Buyer buyer) {
    buyers.add(buyer);
  }

  public void sellItems(Buyer buyer, int count) {
    if (sold > LIMIT - count) {
      throw new IllegalStateException("sold out");
    }
    sold += count;
    buyer.bought += count;
  }

  public List<Integer> countItems() {
    return List.of(sold, buyers.stream().mapToInt(buyer -> buyer.bought).sum());
  }

  @Context
  public static class Buyer {
    @Id final String id;

    @Indexed(unique = true)
    final String email;

    int bought;

    public Buyer(String id, String email) {
      this.id = id;
      this.email = email;
    }
  }
}
