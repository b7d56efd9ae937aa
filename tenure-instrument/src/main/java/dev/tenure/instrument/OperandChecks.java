package dev.tenure.instrument;

import dev.tenure.core.hook.CountedSearches;
import dev.tenure.core.hook.OperandLimits;
import dev.tenure.core.hook.OperandMeter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Generates the calls of {@link OperandLimits}, {@link OperandMeter} and {@link CountedSearches}
 * for one method.
 */
final class OperandChecks {
  /** The methods of java.lang, java.nio and java.util whose {@code int} is a size to allocate. */
  private static final Set<String> SIZED_METHODS =
      Set.of(
          "allocate",
          "copyOf",
          "copyOfRange",
          "ensureCapacity",
          "nCopies",
          "newHashMap",
          "newHashSet",
          "newLinkedHashMap",
          "newLinkedHashSet",
          "repeat",
          "setLength");

  private static final Set<String> SIZED_CLASSES =
      Set.of(
          "ArrayDeque",
          "ArrayList",
          "HashMap",
          "HashSet",
          "LinkedHashMap",
          "LinkedHashSet",
          "PriorityQueue",
          "StringBuffer",
          "StringBuilder",
          "Vector");

  private static final Set<String> BULK_LOOKUPS = Set.of("containsAll", "removeAll", "retainAll");
  private static final Set<String> TEXT_SEARCHES =
      Set.of("contains", "indexOf", "lastIndexOf", "replace");
  private static final Set<String> EXPANDING_TEXT_METHODS =
      Set.of("Normalizer.normalize", "Normalizer.isNormalized", "String.indent", "String.join");

  private final MethodNode method;
  private final int firstFreeVariable;

  OperandChecks(MethodNode method, int firstFreeVariable) {
    this.method = method;
    this.firstFreeVariable = firstFreeVariable;
  }

  /** Appends the check of {@code call}, which resolves to {@code libraryOwner}, if it needs one. */
  CodeBuilder checkCall(CodeBuilder code, MethodInsnNode call, String libraryOwner) {
    String className = libraryOwner.substring(libraryOwner.lastIndexOf('/') + 1);
    boolean isConstructor = call.name.equals(Bytecode.CONSTRUCTOR);
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != Opcodes.INVOKESTATIC && !isConstructor) {
      types.addFirst(Type.getObjectType(call.owner));
    }
    if (className.equals("BigInteger")) {
      return passOperands(code, types, call.name, "checkIntegerCall");
    } else if (className.equals("BigDecimal")) {
      return passOperands(code, types, call.name, "checkDecimalCall");
    } else if (BULK_LOOKUPS.contains(call.name) && call.desc.equals("(Ljava/util/Collection;)Z")) {
      return code.add(Opcodes.DUP2)
          .call(CountedSearches.class, "countLookups")
          .add(Opcodes.SWAP)
          .add(Opcodes.POP);
    } else if (className.matches("String(Builder|Buffer)?")
        && TEXT_SEARCHES.contains(call.name)
        && call.desc.startsWith("(L")) {
      return passOperands(code, types, call.name, CountedSearches.class, "checkTextSearch");
    } else if (EXPANDING_TEXT_METHODS.contains(className + "." + call.name)) {
      return passOperands(code, types, call.name, OperandMeter.class, "meterTextCall");
    } else if (className.equals("BitSet") && types.contains(Type.INT_TYPE)) {
      return passOperands(code, types, call.name, "checkBitSetCall");
    }
    boolean isSized =
        isConstructor ? SIZED_CLASSES.contains(className) : SIZED_METHODS.contains(call.name);
    return isSized && types.contains(Type.INT_TYPE)
        ? passOperands(code, types, className + "." + call.name, "checkSizedCall")
        : code;
  }

  CodeBuilder checkDimensions(CodeBuilder code, MultiANewArrayInsnNode allocation) {
    int elementBytes =
        switch (allocation.desc.charAt(allocation.dims)) {
          case 'B', 'Z' -> Byte.BYTES;
          case 'C', 'S' -> Short.BYTES;
          case 'D', 'J' -> Long.BYTES;
          default -> Integer.BYTES;
        };
    return passOperands(
        code, Collections.nCopies(allocation.dims, Type.INT_TYPE), elementBytes, "checkDimensions");
  }

  /**
   * Passes {@code constant} and an array of the operands to a check, and leaves them on the stack.
   */
  private CodeBuilder passOperands(
      CodeBuilder code, List<Type> types, Object constant, String checkName) {
    return passOperands(code, types, constant, OperandLimits.class, checkName);
  }

  private CodeBuilder passOperands(
      CodeBuilder code, List<Type> types, Object constant, Class<?> checkClass, String checkName) {
    int[] variables = new int[types.size()];
    int nextVariable = firstFreeVariable;
    for (int index = types.size() - 1; index >= 0; index--) {
      variables[index] = nextVariable;
      code.store(types.get(index), nextVariable);
      nextVariable += types.get(index).getSize();
    }
    method.maxLocals = Math.max(method.maxLocals, nextVariable);
    code.pushConstant(constant)
        .pushConstant(types.size())
        .add(new TypeInsnNode(Opcodes.ANEWARRAY, ClassHierarchy.OBJECT));
    for (int index = 0; index < types.size(); index++) {
      Type type = types.get(index);
      code.add(Opcodes.DUP)
          .pushConstant(index)
          .load(type, variables[index])
          .box(type)
          .add(Opcodes.AASTORE);
    }
    code.call(checkClass, checkName);
    for (int index = 0; index < types.size(); index++) {
      code.load(types.get(index), variables[index]);
    }
    return code;
  }
}
