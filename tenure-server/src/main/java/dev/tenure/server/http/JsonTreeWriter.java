package dev.tenure.server.http;

import dev.tenure.core.value.TreeWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Year;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Writes a tree as JSON. */
public final class JsonTreeWriter implements TreeWriter {
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder().recyclerPool(JsonRecyclerPools.newBoundedPool(16)).build())
          .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .build();

  /** Unlike {@link YearMonth#toString}, it writes the sign that ISO 8601 requires after 9999. */
  private static final DateTimeFormatter YEAR_MONTH =
      DateTimeFormatter.ofPattern("uuuu-MM", Locale.ROOT);

  private final JsonGenerator generator;
  private final boolean quotesLongs;

  private JsonTreeWriter(JsonGenerator generator, boolean quotesLongs) {
    this.generator = generator;
    this.quotesLongs = quotesLongs;
  }

  /**
   * Writes the tree that {@code content} produces, and a line break.
   *
   * @param quotesLongs whether to write as strings the classes of numbers that a double would round
   */
  public static void writeLine(
      OutputStream output, boolean quotesLongs, Consumer<TreeWriter> content) throws IOException {
    try (JsonGenerator generator = MAPPER.createGenerator(output)) {
      content.accept(new JsonTreeWriter(generator, quotesLongs));
      generator.writeRaw('\n');
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Encodes {@code value}, which consists of maps, lists, records and scalars, and a line break.
   */
  static byte[] encodeLine(Object value) {
    byte[] json = MAPPER.writeValueAsBytes(value);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return line;
  }

  @Override
  public void writeScalar(@Nullable Object scalar) {
    switch (scalar) {
      case null -> generator.writeNull();
      case Long _, BigInteger _, BigDecimal _ when quotesLongs ->
          generator.writeString(scalar.toString());
      case String text -> generator.writeString(text);
      case Boolean flag -> generator.writeBoolean(flag);
      case Integer number -> generator.writeNumber(number);
      case Long number -> generator.writeNumber(number);
      case Double number -> generator.writeNumber(number);
      case Year year -> generator.writeString(year.toString());
      case YearMonth month -> generator.writeString(YEAR_MONTH.format(month));
      case byte[] bytes -> generator.writeBinary(bytes);
      default -> generator.writePOJO(scalar);
    }
  }

  @Override
  public void beginList() {
    generator.writeStartArray();
  }

  @Override
  public void endList() {
    generator.writeEndArray();
  }

  @Override
  public void beginMap() {
    generator.writeStartObject();
  }

  @Override
  public void writeName(String name) {
    generator.writeName(name);
  }

  @Override
  public void endMap() {
    generator.writeEndObject();
  }
}
