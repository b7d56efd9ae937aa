package dev.tenure.core.unit;

/** How a unit is held. */
public enum AccessMode {
  /** Compatible with other shared access. */
  SHARED,
  /** Compatible with other escrow, while every holder's guard holds whichever others commit. */
  ESCROW,
  /** Compatible with nothing. */
  EXCLUSIVE
}
