package dev.tenure.system.model;

/** The state of the shop, whose stock is a contended {@code int} or {@code long}. */
record ShopModel(long stock, long ticket, int backorderCount, int orderCount) {
  static final ShopModel INITIAL = new ShopModel(0, 0, 0, 0);

  enum Kind {
    TAKE,
    TAKE_OR_THROW,
    REPAY,
    ADD,
    SUBTRACT,
    ADD_EXACT,
    READ
  }

  /**
   * A call of the shop.
   *
   * @param hasTicket whether a change of the stock returns its position among such changes
   * @param readsStock whether the answer ends with the stock
   */
  record Order(Kind kind, int amount, boolean hasTicket, boolean readsStock) {}

  record Result(ShopModel state, String answer) {}

  ShopModel withStock(long newStock) {
    return new ShopModel(newStock, ticket, backorderCount, orderCount);
  }

  String describeState() {
    return stock + " " + ticket + " " + backorderCount + " " + orderCount;
  }

  Result runOrder(Order order, boolean isLong) {
    int amount = order.amount();
    return switch (order.kind()) {
      case TAKE ->
          stock < amount ? keepStock(order, "backorder", 1) : addStock(order, -amount, isLong);
      case TAKE_OR_THROW ->
          stock < amount
              ? new Result(this, "IllegalStateException")
              : addStock(order, -amount, isLong);
      case REPAY -> stock >= 0 ? keepStock(order, "repaid", 0) : addStock(order, amount, isLong);
      case ADD -> addStock(order, amount, isLong);
      case SUBTRACT -> addStock(order, -amount, isLong);
      case ADD_EXACT ->
          stock > (isLong ? Long.MAX_VALUE : Integer.MAX_VALUE) - amount
              ? new Result(this, "ArithmeticException")
              : addStock(order, amount, isLong);
      case READ -> keepStock(order, "stock " + stock, 0);
    };
  }

  private Result keepStock(Order order, String answer, int addedBackorderCount) {
    return new ShopModel(stock, ticket, backorderCount + addedBackorderCount, orderCount + 1)
        .createResult(order, answer);
  }

  private Result addStock(Order order, int amount, boolean isLong) {
    long sum = stock + amount;
    long newTicket = order.hasTicket() ? ticket + 1 : ticket;
    return new ShopModel(isLong ? sum : (int) sum, newTicket, backorderCount, orderCount + 1)
        .createResult(order, order.hasTicket() ? "ticket " + newTicket : "done");
  }

  private Result createResult(Order order, String answer) {
    return new Result(this, order.readsStock() ? answer + " " + stock : answer);
  }
}
