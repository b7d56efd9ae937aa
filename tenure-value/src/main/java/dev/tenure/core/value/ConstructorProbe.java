package dev.tenure.core.value;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.unit.Digests;
import java.lang.reflect.Constructor;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Tells a node what a client's constructor does to its own output. The original arguments are gone,
 * so the client runs its constructor again, on copies.
 *
 * <p>A <em>probe result</em> is a positive hash of the {@link ComponentChanges} of that run, or of
 * the exception that it threw.
 */
final class ConstructorProbe {
  /** Stands for no probe result: the constructor only assigns its parameters. */
  static final long NONE = 0;

  /** The result if the run changed nothing, or if the values could not be copied or compared. */
  private static final long NO_KNOWN_CHANGES = 1;

  /** The constructors of a client's class that do more than assign their parameters. */
  private static final ClassValue<List<Constructor<?>>> CONSTRUCTORS_WITH_CODE =
      new ClassValue<>() {
        @Override
        protected List<Constructor<?>> computeValue(Class<?> type) {
          return Arrays.stream(type.getDeclaredConstructors())
              .filter(constructor -> !onlyAssignsParameters(constructor))
              .toList();
        }
      };

  private ConstructorProbe() {}

  /**
   * Returns the probe result of {@code object}.
   *
   * @param invoker runs {@code constructor}, and maps member values to member values
   */
  static long probeConstructor(
      Object object,
      Constructor<?> constructor,
      UnaryOperator<@Nullable Object[]> invoker,
      StructMembers members,
      ContextResolver resolver) {
    if (!CONSTRUCTORS_WITH_CODE.get(object.getClass()).contains(constructor)) {
      return NONE;
    }
    try {
      @Nullable Object[] copies = copyValues(members.getValues(object), members, resolver);
      ComponentChanges changes = new ComponentChanges(copies, members, resolver);
      @Nullable Object[] output;
      try {
        output = invoker.apply(copies);
      } catch (RuntimeException | AssertionError e) {
        return hashFailure(e);
      }
      return hashChanges(changes.revertChanges(output, unused -> true));
    } catch (RuntimeException | AssertionError unused2) {
      return NO_KNOWN_CHANGES;
    }
  }

  /**
   * Returns the exception for an argument of {@code type} whose constructor threw {@code failure}
   * on the node.
   */
  static RuntimeException explainFailure(
      RuntimeException failure, Class<?> type, long probeResult) {
    return probeResult == NONE
            || failure instanceof InvalidValueException
            || probeResult != hashFailure(failure)
        ? failure
        : new InvalidValueException(
            "the constructor of %s rejects its own output (%s), but the node runs it again to validate a Java client's argument; convert the input in a static factory method"
                .formatted(type.getSimpleName(), failure.getMessage()));
  }

  /** Returns the probe result of {@code changes}, the new encodings by member id. */
  static long hashChanges(SortedMap<Integer, byte[]> changes) {
    ByteWriter output = new ByteWriter();
    changes.forEach((id, encoding) -> output.writeInt(id).writeBytes(encoding));
    return changes.isEmpty() ? NO_KNOWN_CHANGES : hashBytes(output.toByteArray());
  }

  private static long hashFailure(Throwable failure) {
    return hashBytes(Text.encode(String.valueOf(failure.getMessage())));
  }

  private static long hashBytes(byte[] bytes) {
    return NO_KNOWN_CHANGES + 1 + (new ByteReader(Digests.digestValue(bytes)).readLong() >>> 2);
  }

  /**
   * The constructor may modify an argument in place, which other threads of the client may read.
   */
  private static @Nullable Object[] copyValues(
      @Nullable Object[] values, StructMembers members, ContextResolver resolver) {
    CopyResolver copyResolver = new CopyResolver(resolver);
    @Nullable Object[] copies = values.clone();
    for (StructMembers.Member member : members.listMembers()) {
      ValueCodec codec = member.codec();
      if (!(codec instanceof ScalarCodec)) {
        copies[member.index()] =
            codec.decode(codec.encodeResult(values[member.index()], copyResolver), copyResolver);
      }
    }
    return copies;
  }

  /**
   * Returns whether the code of {@code constructor} is {@code super()} and then {@code this.name =
   * name} for each parameter in order, like that of a record which declares none.
   */
  private static boolean onlyAssignsParameters(Constructor<?> constructor) {
    List<ReachableCode.MethodCode> methods =
        ReachableCode.of(
                constructor.getDeclaringClass(),
                List.of(ReachableCode.MethodName.of(constructor)),
                unused -> true)
            .getMethods();
    List<AbstractInsnNode> code =
        methods.size() == 1 ? methods.getFirst().instructions() : List.of();
    Parameter[] parameters = constructor.getParameters();
    if (code.size() != 3 + 3 * parameters.length || !(code.get(1) instanceof MethodInsnNode)) {
      return false;
    }
    int slot = 1;
    for (int index = 0; index < parameters.length; index++) {
      if (!(code.get(3 + 3 * index) instanceof VarInsnNode load
          && load.getOpcode() <= Opcodes.ALOAD
          && load.var == slot
          && code.get(4 + 3 * index) instanceof FieldInsnNode write
          && write.name.equals(parameters[index].getName()))) {
        return false;
      }
      slot += Type.getType(parameters[index].getType()).getSize();
    }
    return true;
  }
}
