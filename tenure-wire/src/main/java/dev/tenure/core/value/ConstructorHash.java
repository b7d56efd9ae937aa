package dev.tenure.core.value;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the {@link ReachableCode} of a record's canonical constructor. Equal hashes tell a node
 * that a client has already applied the node's constructor.
 */
public final class ConstructorHash {
  /** For a constructor that only assigns its parameters. */
  static final long NONE = 0;

  /** For a missing class file. No computed hash has this value. */
  private static final long UNKNOWN = (1L << Integer.SIZE) + 1;

  /**
   * For a node's constructor that can run an override. A client cannot list the subtypes of a
   * class, so no client's hash has this value, and its {@link ConstructorProbe} decides.
   */
  private static final long INCOMPLETE = UNKNOWN + 1;

  private ConstructorHash() {}

  /**
   * Returns a positive hash of the constructor of {@code type} with {@code descriptor}, or 0.
   *
   * @param classFileFinder returns the class file with an internal name, as it was compiled
   * @param mayReachOverride whether a call can lead to application code that it does not name
   */
  public static long computeHash(
      ClassDesc type,
      String descriptor,
      Function<String, byte @Nullable []> classFileFinder,
      Predicate<ReachableCode.MethodName> mayReachOverride) {
    ReachableCode code =
        new ReachableCode(
            type, ConstantDescs.INIT_NAME, descriptor, classFileFinder, _ -> List.of());
    ReachableCode.MethodName constructor =
        new ReachableCode.MethodName(type, ConstantDescs.INIT_NAME, descriptor);
    return code.getNamedMethods().stream()
            .filter(method -> !method.equals(constructor))
            .anyMatch(mayReachOverride)
        ? INCOMPLETE
        : computeHash(code);
  }

  /** Returns the hash of {@code constructor}, whose class is not rewritten. */
  static long computeHash(Constructor<?> constructor) {
    return computeHash(ReachableCode.of(constructor));
  }

  private static long computeHash(ReachableCode code) {
    if (code.getMethods().isEmpty()) {
      return UNKNOWN;
    }
    return code.getMethods().stream()
            .flatMap(method -> method.instructions().stream())
            .allMatch(ConstructorHash::isTrivial)
        ? NONE
        : 1 + Integer.toUnsignedLong(code.computeHash());
  }

  private static boolean isTrivial(Instruction instruction) {
    Opcode opcode = instruction.opcode();
    return instruction instanceof LoadInstruction
        || opcode == Opcode.PUTFIELD
        || opcode == Opcode.INVOKESPECIAL
        || opcode == Opcode.RETURN;
  }
}
