package dev.tenure.instrument;

import org.objectweb.asm.Type;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Value;

/**
 * What is known at load about one operand or local variable at one instruction.
 *
 * @param mayHaveTag whether the value derives from a counter on some path
 * @param isThis whether the value is the receiver of the method on every path
 */
record AbstractValue(BasicValue basicValue, boolean mayHaveTag, boolean isThis) implements Value {
  @Override
  public int getSize() {
    return basicValue.getSize();
  }

  Type getType() {
    return basicValue.getType();
  }
}
