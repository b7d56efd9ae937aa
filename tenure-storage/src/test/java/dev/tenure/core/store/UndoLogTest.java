package dev.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.unit.UnitKeys;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndoLogTest {
  @Test
  void undosDoNotRepeatALongContextId() {
    List<ContextKey> contexts =
        List.of(new ContextKey(1000, "a".repeat(1_000)), new ContextKey(1000, "b".repeat(1_000)));
    int writeCount = 10_000;
    UndoLog undos = new UndoLog();
    UnitStore store = new UnitStore();
    for (int index = 0; index < writeCount; index++) {
      undos.applyWrite(
          WriteReader.ofWrite(
              contexts.get(index / 700 % 2), UnitKeys.createFieldKey(index), new byte[1]),
          store);
    }

    long[] locations = undos.listUndos(0, 0);
    assertThat((int) locations[writeCount - 1])
        .as("bytes of the undos")
        .isLessThan(20 * writeCount);
    for (int index = writeCount - 1; index >= 0; index--) {
      WriteReader undo = undos.readUndo((int) locations[index]);
      assertThat(undo.decodeContext()).isEqualTo(contexts.get(index / 700 % 2));
      assertThat(undo.copyKey()).isEqualTo(UnitKeys.createFieldKey(index));
      assertThat(undo.isAbsent()).isTrue();
    }
  }
}
