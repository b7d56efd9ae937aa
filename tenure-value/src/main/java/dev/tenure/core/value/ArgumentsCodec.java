package dev.tenure.core.value;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the arguments of one method to bytes and back: their encodings, concatenated. */
public final class ArgumentsCodec {
  private final ValueCodec[] codecs;

  public ArgumentsCodec(List<ValueCodec> parameterCodecs) {
    codecs = parameterCodecs.toArray(ValueCodec[]::new);
  }

  public byte[] encode(@Nullable Object[] arguments, ContextResolver resolver) {
    if (arguments.length != codecs.length) {
      throw new InvalidValueException(
          "expected " + codecs.length + " arguments, got " + arguments.length);
    }
    ValueWriter writer = new ValueWriter(resolver, ValueWriter.Purpose.VALUE);
    writer.isArgument = true;
    for (int index = 0; index < codecs.length; index++) {
      writer.writeValue(codecs[index], arguments[index]);
    }
    return writer.toByteArray();
  }

  public @Nullable Object[] decode(byte[] bytes, ContextResolver resolver) {
    ValueReader reader = new ValueReader(bytes, 0, resolver);
    reader.isClientInput = resolver.isClientInput();
    @Nullable Object[] arguments = new Object[codecs.length];
    for (int index = 0; index < codecs.length; index++) {
      arguments[index] = reader.readValue(codecs[index]);
    }
    reader.requireEnd();
    return arguments;
  }
}
