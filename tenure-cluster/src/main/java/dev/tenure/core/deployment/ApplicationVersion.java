package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.HexFormat;

/**
 * The version of the application that a cluster runs.
 *
 * @param number 1 when the cluster is founded, and one higher after each deployment
 * @param digest that of the version's {@link CodeBundle}
 */
public record ApplicationVersion(int number, String digest) {
  private static final int DISPLAYED_DIGEST_LENGTH = 12;

  public static ApplicationVersion decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new ApplicationVersion(
        reader.readVarInt(), HexFormat.of().formatHex(reader.readBytes()));
  }

  byte[] encode() {
    return new ByteWriter()
        .writeVarInt(number)
        .writeBytes(HexFormat.of().parseHex(digest))
        .toByteArray();
  }

  @Override
  public String toString() {
    return "version " + number + " (" + digest.substring(0, DISPLAYED_DIGEST_LENGTH) + ")";
  }
}
