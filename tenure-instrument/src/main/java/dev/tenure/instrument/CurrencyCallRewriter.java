package dev.tenure.instrument;

import dev.tenure.core.hook.CurrencyHooks;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Precedes each call that reads the JDK's currency data with a call of {@link CurrencyHooks}. */
final class CurrencyCallRewriter {
  private CurrencyCallRewriter() {}

  static void rewriteClass(ClassNode node) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call && call.owner.equals("java/util/Currency")) {
          method.instructions.insertBefore(call, createCheck(call.name).build());
        }
      }
    }
  }

  private static CodeBuilder createCheck(String methodName) {
    CodeBuilder code = new CodeBuilder();
    return switch (methodName) {
      case "getInstance", "getDefaultFractionDigits", "getNumericCode", "getNumericCodeAsString" ->
          code.add(Opcodes.DUP).call(CurrencyHooks.class, "noteOperand");
      case "getAvailableCurrencies", "availableCurrencies" ->
          code.call(CurrencyHooks.class, "noteAllCurrencies");
      default -> code;
    };
  }
}
