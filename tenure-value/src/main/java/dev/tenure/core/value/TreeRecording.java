package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a {@linkplain Trees tree}, so that a process without the application can replay it. */
public final class TreeRecording implements TreeWriter {
  private static final ValueCodec SCALAR_CODEC =
      new ValueCodecs(ClassCatalog.ofClasses(List.of())).getCodec(ValueType.of(Object.class));
  private static final Token[] TOKENS = Token.values();

  private enum Token {
    TEXT,
    OTHER_SCALAR,
    BEGIN_LIST,
    END_LIST,
    BEGIN_MAP,
    NAME,
    END_MAP
  }

  private final ByteWriter output = new ByteWriter();

  /** Passes the tree in {@code recording}, a result of {@link #toByteArray}, to {@code writer}. */
  public static void replayTree(byte[] recording, TreeWriter writer) {
    ByteReader input = new ByteReader(recording);
    while (input.hasRemaining()) {
      switch (input.readEnum(TOKENS)) {
        case TEXT -> writer.writeScalar(input.readString());
        case OTHER_SCALAR ->
            writer.writeScalar(SCALAR_CODEC.decode(input.readBytes(), Trees.NO_CONTEXTS));
        case BEGIN_LIST -> writer.beginList();
        case END_LIST -> writer.endList();
        case BEGIN_MAP -> writer.beginMap();
        case NAME -> writer.writeName(input.readString());
        case END_MAP -> writer.endMap();
      }
    }
  }

  public int getByteCount() {
    return output.getSize();
  }

  public byte[] toByteArray() {
    return output.toByteArray();
  }

  @Override
  public void writeScalar(@Nullable Object scalar) {
    if (scalar instanceof String text) {
      output.writeEnum(Token.TEXT).writeString(text);
    } else {
      output
          .writeEnum(Token.OTHER_SCALAR)
          .writeBytes(SCALAR_CODEC.encode(scalar, Trees.NO_CONTEXTS));
    }
  }

  @Override
  public void beginList() {
    output.writeEnum(Token.BEGIN_LIST);
  }

  @Override
  public void endList() {
    output.writeEnum(Token.END_LIST);
  }

  @Override
  public void beginMap() {
    output.writeEnum(Token.BEGIN_MAP);
  }

  @Override
  public void writeName(String name) {
    output.writeEnum(Token.NAME).writeString(name);
  }

  @Override
  public void endMap() {
    output.writeEnum(Token.END_MAP);
  }
}
