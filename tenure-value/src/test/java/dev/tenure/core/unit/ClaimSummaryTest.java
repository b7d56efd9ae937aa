package dev.tenure.core.unit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClaimSummaryTest {
  private static final ContextKey CONTEXT = new ContextKey(1000, "c");
  private static final byte[] KEY_BYTES = {0, 1, -2, -1};

  private final Random random = new Random(1);
  private final ClaimCursor cursor = new ClaimCursor();

  @Test
  void listsExactlyTheUpdatesWhateverTheirNumberAndOffsets() {
    for (int round = 0; round < 2_000; round++) {
      List<Claim> claims = new ArrayList<>();
      List<byte[]> expectedKeys = new ArrayList<>();
      for (int index = random.nextInt(16); index < 16; index++) {
        byte[] key = UnitKeys.createFieldKey(index);
        int kind = random.nextInt(4);
        claims.add(
            switch (kind) {
              case 0 -> new Claim(key, Guard.ANY, new Effect.Put(new byte[random.nextInt(400)]));
              case 1 -> new Claim(key, new Guard.Interval(0, 1), Effect.NONE);
              default -> new Claim(key, Guard.ofValue(new byte[random.nextInt(90)]), Effect.NONE);
            });
        if (kind < 2) {
          expectedKeys.add(key);
        }
      }
      ContextClaims encoded = new ContextClaims(0, CONTEXT, 1, claims);
      ByteWriter writer = new ByteWriter();
      encoded.writeTo(writer);
      ContextClaims decoded =
          ContextClaims.readFrom(new ByteReader(writer.toByteArray()), 0, cursor);

      for (ContextClaims each : List.of(encoded, decoded, decoded.withShard(1))) {
        List<byte[]> keys = new ArrayList<>();
        for (cursor.moveTo(each); cursor.advanceToUpdate(); ) {
          keys.add(cursor.copyKey());
        }
        assertThat(keys).containsExactlyElementsOf(expectedKeys);
        assertThat(each.getClaimCount()).isEqualTo(claims.size());
      }
    }
  }

  @Test
  void rangeHasTheGroupOfEveryKeyInIt() {
    for (int round = 0; round < 200_000; round++) {
      List<byte[]> keys = new ArrayList<>(List.of(createKey(), createKey(), createKey()));
      keys.sort(UnitKeys.ORDER);
      if (UnitKeys.compare(keys.get(1), keys.get(2)) < 0) {
        assertThat(getRangeBits(keys.get(0), keys.get(2)) & getUpdateBits(keys.get(1))).isNotZero();
      }
    }
  }

  @Test
  void scanOfOneCollectionHasOneGroup() {
    for (int fieldId : new int[] {0, 7, 0xFF, 0x12FFFFFF, -2}) {
      byte[] prefix = UnitKeys.createEntryPrefix(fieldId);

      assertThat(getRangeBits(prefix, UnitKeys.getPrefixEnd(prefix)))
          .isEqualTo(getUpdateBits(UnitKeys.getSuccessor(prefix)));
    }
  }

  private byte[] createKey() {
    byte[] key = new byte[1 + random.nextInt(7)];
    key[0] = random.nextInt(8) == 0 ? UnitKeys.OWNERS[0] : UnitKeys.ENTRIES[0];
    for (int index = 3; index < key.length; index++) {
      key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }

  private static long getRangeBits(byte[] from, byte[] to) {
    Claim range = new Claim(from, new Guard.Range(to, new byte[0], 0), Effect.NONE);
    return new ContextClaims(0, CONTEXT, 1, List.of(range)).getReadBits();
  }

  private static long getUpdateBits(byte[] key) {
    Claim update = new Claim(key, Guard.ANY, Effect.DELETE);
    return new ContextClaims(0, CONTEXT, 1, List.of(update)).getUpdateBits();
  }
}
