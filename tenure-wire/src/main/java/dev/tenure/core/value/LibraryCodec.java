package dev.tenure.core.value;

import org.jspecify.annotations.Nullable;

/** The codec of a class that may have {@link LibraryConstants}. */
abstract class LibraryCodec extends ValueCodec {
  final ValueCodecs codecs;
  private final boolean supportsConstants;

  /** Found on first use, when the application's classes are initialized. */
  private volatile @Nullable LibraryConstants constants;

  LibraryCodec(ValueType type, ValueCodecs codecs) {
    super(type);
    this.codecs = codecs;
    this.supportsConstants = LibraryConstants.supportsClass(type.rawClass());
  }

  @Override
  final @Nullable LibraryConstants findLibraryConstants() {
    if (!supportsConstants) {
      return null;
    }
    LibraryConstants found = constants;
    if (found == null) {
      found = new LibraryConstants(getType().rawClass(), codecs.getConstantPaths());
      constants = found;
    }
    return found;
  }
}
