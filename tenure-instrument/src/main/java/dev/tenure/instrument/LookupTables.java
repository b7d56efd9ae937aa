package dev.tenure.instrument;

import dev.tenure.core.value.UnorderedMap;
import dev.tenure.core.value.UnorderedSet;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Recognizes a modifiable collection that a library fills in an initializer or a constructor and
 * afterwards only looks things up in, such as the constants of an enum by code.
 */
final class LookupTables {
  /** No look-up modifies these, unlike a {@code LinkedHashMap} in access order. */
  private static final Set<Class<?>> TABLE_CLASSES =
      Set.of(
          ArrayList.class,
          EnumMap.class,
          LinkedHashSet.class,
          UnorderedMap.class,
          UnorderedSet.class);

  private static final Set<String> LOOKUP_NAMES =
      Set.of(
          "contains",
          "containsKey",
          "containsValue",
          "get",
          "getOrDefault",
          "indexOf",
          "isEmpty",
          "size");

  private LookupTables() {}

  static boolean isTable(Object value) {
    return value instanceof EnumSet || TABLE_CLASSES.contains(value.getClass());
  }

  /** Returns whether {@code site} is in a lambda that only static initializers pass to forEach. */
  static boolean isInitializerLoop(CallSite site) {
    if (!site.method().name.startsWith("lambda$static$")) {
      return false;
    }
    for (MethodNode method : site.owner().methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        Handle target = Bytecode.findLambdaTarget(instruction);
        if (target != null
            && target.getName().equals(site.method().name)
            && !(method.name.equals(Bytecode.INITIALIZER) && isForEach(instruction.getNext()))) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isForEach(AbstractInsnNode instruction) {
    if (instruction.getOpcode() < 0) {
      return isForEach(instruction.getNext());
    }
    return instruction instanceof MethodInsnNode call
        && call.owner.startsWith("java/util/")
        && call.name.equals("forEach");
  }

  /** Returns whether the value of {@code read} serves only as the receiver of a look-up. */
  static boolean isLookup(CallSite site, FieldInsnNode read) {
    if (!read.desc.startsWith("Ljava/util/") || read.getNext().getOpcode() == Opcodes.DUP) {
      return false;
    }
    InsnList instructions = site.method().instructions;
    @Nullable Frame<BasicValue>[] frames =
        Bytecode.computeFrames(site.owner(), site.method(), new MarkingInterpreter(read::equals));
    for (int index = instructions.indexOf(read); index < frames.length; index++) {
      if (instructions.get(index) instanceof MethodInsnNode call
          && call.getOpcode() != Opcodes.INVOKESTATIC
          && LOOKUP_NAMES.contains(call.name)
          && MarkingInterpreter.isMarked(frames[index], Type.getArgumentCount(call.desc))) {
        return true;
      }
    }
    return false;
  }
}
