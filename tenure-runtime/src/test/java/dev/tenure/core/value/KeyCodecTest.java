package dev.tenure.core.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.core.unit.UnitKeys;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
  record Name(String text) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Name name && text.equalsIgnoreCase(name.text);
    }

    @Override
    public int hashCode() {
      return text.length();
    }
  }

  private final ItemResolver resolver = new ItemResolver();
  private final Random random = new Random(1);

  @Test
  void byteOrderIsNaturalOrder() {
    String alphabet = "\u0000aé\ud7ff\ud83d\ude00\ue000\uffff";
    double[] doubles = {Double.NEGATIVE_INFINITY, -1, -0.0, 0.0, Double.MIN_VALUE, 2, Double.NaN};
    checkOrder(
        String.class,
        () ->
            random
                .ints(random.nextInt(4), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining()));
    checkOrder(Long.class, () -> random.nextLong() >> random.nextInt(64));
    checkOrder(Integer.class, random::nextInt);
    checkOrder(Boolean.class, random::nextBoolean);
    checkOrder(Double.class, () -> doubles[random.nextInt(doubles.length)]);
    checkOrder(
        BigDecimal.class,
        () -> BigDecimal.valueOf(random.nextInt(-120, 120), random.nextInt(-2, 3)));
    checkOrder(
        BigInteger.class,
        () -> BigInteger.valueOf(random.nextInt(-20, 20)).pow(random.nextInt(30)));
    checkOrder(UUID.class, () -> new UUID(random.nextInt(-1, 2), random.nextLong()));
    checkOrder(Instant.class, () -> Instant.ofEpochMilli(random.nextInt(-3000, 3000)));
    checkOrder(
        LocalDateTime.class,
        () -> LocalDate.EPOCH.atStartOfDay().plusHours(random.nextInt(-99, 99)));
  }

  @Test
  void unsortedDecimalKeysDistinguishScaleLikeEquals() {
    KeyCodec codec = createCodec(BigDecimal.class, false);
    assertThat(codec.encode(new BigDecimal("1.0"), resolver))
        .isNotEqualTo(codec.encode(BigDecimal.ONE, resolver));
  }

  @Test
  void keysWhoseEqualityOrOrderCannotBeStoredAreRefused() {
    assertThatThrownBy(() -> createCodec(Name.class, false))
        .hasMessageContaining("does not override equals");
    assertThatThrownBy(() -> createCodec(int[].class, false))
        .hasMessageContaining("int[] cannot be part of a map key");
    assertThatThrownBy(() -> createCodec(Object.class, false).encode(new Name("a"), resolver))
        .hasMessageContaining("does not override equals");
    assertThatThrownBy(() -> createCodec(Item.class, true))
        .hasMessageContaining("cannot be the key of a sorted collection");
    assertThatThrownBy(
            () -> createCodec(String.class, true).encode("x".repeat(KeyCodec.MAX_BYTES), resolver))
        .hasMessageContaining("exceeds the limit");
  }

  private <T extends Comparable<? super T>> void checkOrder(Class<T> type, Supplier<T> generator) {
    for (KeyCodec codec : List.of(createCodec(type, true), createCodec(Comparable.class, true))) {
      for (int trial = 0; trial < 2000; trial++) {
        T left = generator.get();
        T right = generator.get();
        byte[] leftKey = codec.encode(left, resolver);
        assertThat(Integer.signum(UnitKeys.compare(leftKey, codec.encode(right, resolver))))
            .as("%s, %s", left, right)
            .isEqualTo(Integer.signum(left.compareTo(right)));
        assertThat(type.cast(codec.decode(leftKey, resolver)).compareTo(left))
            .as("%s", left)
            .isZero();
      }
    }
  }

  private static KeyCodec createCodec(Class<?> type, boolean isSorted) {
    return new KeyCodec(
        UnitKeys.createEntryPrefix(1),
        ValueType.of(type),
        isSorted,
        new ValueCodecs(ClassCatalog.ofClasses(List.of(Name.class, Item.class))));
  }
}
