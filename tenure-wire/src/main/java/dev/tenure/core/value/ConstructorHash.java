package dev.tenure.core.value;

import dev.tenure.core.value.ReachableCode.MethodName;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Constructor;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the {@link ReachableCode} of a record's canonical constructor, with its {@link
 * ComponentCode}. Equal hashes tell a node that a client has already applied the node's
 * constructor.
 */
public final class ConstructorHash {
  /** For a constructor that only assigns its parameters. */
  static final long NONE = 0;

  /** For a missing class file. No computed hash has this value. */
  private static final long UNKNOWN = (1L << Integer.SIZE) + 1;

  /**
   * For a node's constructor that can run an override. A client cannot list the subtypes of an
   * unsealed class, so no client's hash has this value, and its {@link ConstructorProbe} decides.
   */
  private static final long INCOMPLETE = UNKNOWN + 1;

  private ConstructorHash() {}

  /**
   * Returns a positive hash of the constructor of {@code type} with {@code descriptor}, or 0.
   *
   * @param classFileFinder returns the class file with an internal name, as it was compiled
   * @param mayReachOtherCode whether a call can lead to an application method outside a set
   */
  public static long computeHash(
      ClassDesc type,
      String descriptor,
      Function<String, byte @Nullable []> classFileFinder,
      BiPredicate<MethodName, Set<MethodName>> mayReachOtherCode) {
    ReachableCode code =
        ReachableCode.of(type, ConstantDescs.INIT_NAME, descriptor, classFileFinder);
    ComponentCode components = new ComponentCode(type, code, classFileFinder);
    MethodName constructor = new MethodName(type, ConstantDescs.INIT_NAME, descriptor);
    Set<MethodName> hashedMethods = new HashSet<>(code.getNamedMethods());
    hashedMethods.addAll(components.listComparisonMethods());
    return hashedMethods.stream()
            .anyMatch(method ->
                !method.equals(constructor) && mayReachOtherCode.test(method, hashedMethods))
        ? INCOMPLETE
        : computeHash(code, components);
  }

  /** Returns the hash of {@code constructor}, whose class is not rewritten. */
  static long computeHash(Constructor<?> constructor) {
    Class<?> type = constructor.getDeclaringClass();
    ReachableCode code = ReachableCode.of(constructor);
    return computeHash(
        code,
        new ComponentCode(
            ClassDesc.of(type.getName()), code, name -> ReachableCode.readClassFile(type, name)));
  }

  private static long computeHash(ReachableCode code, ComponentCode components) {
    if (code.getMethods().isEmpty()) {
      return UNKNOWN;
    }
    return code.getMethods().stream()
            .flatMap(method -> method.instructions().stream())
            .allMatch(ConstructorHash::isTrivial)
        ? NONE
        : 1 + Integer.toUnsignedLong(code.computeHash() + components.getHash());
  }

  private static boolean isTrivial(Instruction instruction) {
    Opcode opcode = instruction.opcode();
    return instruction instanceof LoadInstruction
        || opcode == Opcode.PUTFIELD
        || opcode == Opcode.INVOKESPECIAL
        || opcode == Opcode.RETURN;
  }
}
