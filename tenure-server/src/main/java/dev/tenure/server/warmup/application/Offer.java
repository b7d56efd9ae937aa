package dev.tenure.server.warmup.application;

/** An immutable value, with a nested one. */
public record Offer(String lotId, String productId, String warehouseId, long price, Size size) {
  /** The dimensions of one item. */
  public record Size(int width, int height, double weight, boolean isFragile) {}
}
