package dev.tenure.testkit.client;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Internal;
import dev.tenure.Tenure;
import java.time.Duration;

@Context
public class Auction {
  @Id final String id;
  private boolean isOpen;

  public Auction(String id) {
    this.id = id;
  }

  public void openBidding() {
    isOpen = true;
    Tenure.scheduleEvent(Duration.ofSeconds(10), Tenure.getRef(this), Auction::closeBidding);
  }

  @Internal
  public void closeBidding() {
    isOpen = false;
  }

  public boolean isOpen() {
    return isOpen;
  }
}
