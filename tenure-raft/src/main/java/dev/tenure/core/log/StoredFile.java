package dev.tenure.core.log;

import java.util.function.BooleanSupplier;

/**
 * A file whose first {@code sizeBytes} are a sequence of checksummed blocks.
 *
 * @param isInUse false once the file may have been deleted or reused
 */
public record StoredFile(String name, long sizeBytes, BooleanSupplier isInUse) {}
