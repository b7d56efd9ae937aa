package dev.tenure.core.log;

import dev.tenure.core.environment.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Verifies the checksums of a {@link StoredFile} on the background queue. Each read has a fixed
 * size, whatever length a block claims.
 */
public final class FileVerifier {
  private final Disk disk;
  private final StoredFile file;
  private final byte[] buffer;
  private final CRC32C checksum = new CRC32C();
  private long offset;
  private long blockOffset;
  private long blockEndOffset;
  private int expectedChecksum;

  /** Each read fills {@code buffer}, which verifiers may share if they read one at a time. */
  public FileVerifier(Disk disk, StoredFile file, byte[] buffer) {
    this.disk = disk;
    this.file = file;
    this.buffer = buffer;
  }

  public boolean isFinished() {
    return offset == file.sizeBytes();
  }

  /** Reads and verifies the next range. Damage is a failure that names the file and the offset. */
  public void verifyNextRange(Disk.Completion completion) {
    int length = (int) Math.min(buffer.length, file.sizeBytes() - offset);
    disk.readIntoBuffer(
        file.name(),
        offset,
        buffer,
        length,
        byteCount ->
            completion.onComplete(
                byteCount == length && verifyRange(length)
                    ? null
                    : new IOException(file.name() + " is damaged at offset " + blockOffset)),
        completion::onComplete);
  }

  private boolean verifyRange(int byteCount) {
    long rangeOffset = offset;
    for (int start = 0; start < byteCount; start = (int) (offset - rangeOffset)) {
      if (offset == blockEndOffset) {
        if (byteCount - start < Checksums.PREFIX_BYTES) {
          return start > 0; // The next read starts at this block.
        }
        if (!startBlock(start)) {
          return false;
        }
      } else {
        int length = (int) Math.min(byteCount - start, blockEndOffset - offset);
        checksum.update(buffer, start, length);
        offset += length;
        if (offset == blockEndOffset && (int) checksum.getValue() != expectedChecksum) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean startBlock(int start) {
    int length = Checksums.readLength(buffer, start);
    expectedChecksum = ByteBuffer.wrap(buffer).getInt(start);
    checksum.reset();
    blockOffset = offset;
    blockEndOffset = offset + length;
    offset += Integer.BYTES;
    return length >= Checksums.PREFIX_BYTES && blockEndOffset <= file.sizeBytes();
  }
}
