package dev.tenure.instrument;

import dev.tenure.core.hook.LibraryHooks;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Adapts a reachable method of a bundled library, whose source the user cannot change. */
final class LibraryPatches {
  private static final String EQUALS_BUILDER = "org/apache/commons/lang3/builder/EqualsBuilder";
  private static final String GUAVA_MAP = "com/google/common/collect/RegularImmutableMap";
  private static final String KOTLIN_INTRINSICS = "kotlin/jvm/internal/Intrinsics.";
  private static final String KOTLIN_COLLECTIONS = "kotlin/collections/";

  /**
   * Code that pushes the result of a method. Kotlin's null checks inspect the thread's stack, its
   * lambdas print themselves by reflection, and its empty collections have classes that cannot be
   * stored.
   */
  private static final Map<String, Supplier<CodeBuilder>> RESULTS_BY_METHOD =
      Map.of(
          "kotlin/jvm/internal/Lambda.toString",
          LibraryPatches::loadClassName,
          "kotlin/coroutines/jvm/internal/RestrictedSuspendLambda.toString",
          LibraryPatches::loadClassName,
          "kotlin/coroutines/jvm/internal/BaseContinuationImpl.toString",
          LibraryPatches::loadClassName,
          KOTLIN_INTRINSICS + "sanitizeStackTrace",
          () -> new CodeBuilder().loadReference(0),
          KOTLIN_INTRINSICS + "createParameterIsNullExceptionMessage",
          () ->
              new CodeBuilder()
                  .pushConstant("Parameter specified as non-null is null: parameter ")
                  .loadReference(0)
                  .call(String.class, "concat"),
          KOTLIN_COLLECTIONS + "CollectionsKt__CollectionsKt.emptyList",
          () -> new CodeBuilder().call(Collections.class, "emptyList"),
          KOTLIN_COLLECTIONS + "SetsKt__SetsKt.emptySet",
          () -> new CodeBuilder().call(Collections.class, "emptySet"),
          KOTLIN_COLLECTIONS + "MapsKt__MapsKt.emptyMap",
          () -> new CodeBuilder().call(Collections.class, "emptyMap"));

  /** Kotlin's read-only collections become unmodifiable, so that a constant can hold one. */
  private static final Map<String, String> WRAPPERS_BY_METHOD =
      Map.of(
          KOTLIN_COLLECTIONS + "CollectionsKt__CollectionsKt.listOf", "unmodifiableList",
          KOTLIN_COLLECTIONS + "SetsKt__SetsKt.setOf", "unmodifiableSet",
          KOTLIN_COLLECTIONS + "MapsKt__MapsKt.mapOf", "unmodifiableMap");

  private static final Pattern IDENTITY_IGNORING_CLASSES =
      Pattern.compile(
          "(com/google/common/(?!base/Equivalence)|org/apache/commons/lang3/|kotlin/).*");

  private LibraryPatches() {}

  /**
   * Returns whether the class is known to apply {@code ==} only to the constants of its own
   * classes, or as a shortcut before it compares content. Otherwise one such shortcut would make
   * every stored string, number and record keep its identity.
   */
  static boolean ignoresIdentity(String className) {
    return IDENTITY_IGNORING_CLASSES.matcher(className).matches();
  }

  static void patchMethod(ClassNode owner, MethodNode method) {
    Supplier<CodeBuilder> result = RESULTS_BY_METHOD.get(owner.name + "." + method.name);
    if (result != null) {
      method.instructions = result.get().add(Opcodes.ARETURN).build();
      method.tryCatchBlocks.clear();
      method.localVariables = null;
    }
    String wrapperName = WRAPPERS_BY_METHOD.get(owner.name + "." + method.name);
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (wrapperName != null && instruction.getOpcode() == Opcodes.ARETURN) {
        method.instructions.insertBefore(
            instruction, new CodeBuilder().call(Collections.class, wrapperName).build());
      } else if (isMarkerTest(owner, instruction)) {
        // The JDK's empty collections stand for Kotlin's, which are no MutableCollection.
        method.instructions.insertBefore(instruction, new CodeBuilder().add(Opcodes.DUP).build());
        method.instructions.insert(
            instruction,
            new CodeBuilder()
                .add(Opcodes.SWAP)
                .call(LibraryHooks.class, "isEmptyConstant")
                .add(Opcodes.IOR)
                .build());
      } else if (instruction instanceof MethodInsnNode call) {
        CodeBuilder replacement = findReplacement(owner, method, call);
        if (replacement != null) {
          method.instructions.insert(call, replacement.build());
          method.instructions.remove(call);
        }
      }
    }
    if (!method.tryCatchBlocks.isEmpty()) {
      addTraps(owner, method);
    }
  }

  /** Recognizes the test by which Kotlin tells its read-only collections from the JDK's. */
  private static boolean isMarkerTest(ClassNode owner, AbstractInsnNode instruction) {
    return owner.name.equals("kotlin/jvm/internal/TypeIntrinsics")
        && instruction.getOpcode() == Opcodes.INSTANCEOF
        && ((TypeInsnNode) instruction).desc.equals("kotlin/jvm/internal/markers/KMappedMarker");
  }

  /** Returns deterministic code in place of a forbidden call that pure functions commonly make. */
  private static @Nullable CodeBuilder findReplacement(
      ClassNode owner, MethodNode method, MethodInsnNode call) {
    CodeBuilder code = new CodeBuilder();
    String target = call.owner + "." + call.name;
    if (target.equals("java/lang/System.identityHashCode") && method.name.equals("hashCode")) {
      // The result of an inherited hashCode.
      return code.add(Opcodes.POP).add(Opcodes.ICONST_1);
    } else if (call.owner.equals("java/util/IdentityHashMap") && owner.name.equals(GUAVA_MAP)) {
      return replaceIdentityMapCall(call);
    } else if (target.equals(EQUALS_BUILDER + ".reflectionAppend")
        && method.name.equals("append")) {
      // Only setTestRecursive leads here. The receiver stays on the stack as the result.
      return code.pushConstant("EqualsBuilder.setTestRecursive uses reflection; append each field")
          .call(LibraryHooks.class, "rejectEvent")
          .add(Opcodes.POP)
          .add(Opcodes.POP2);
    }
    return switch (target + call.desc.substring(0, call.desc.indexOf(')') + 1)) {
      case "java/lang/System.lineSeparator()" -> code.pushConstant("\n");
      case "java/util/Locale.getDefault()" ->
          code.add(readConstant(Locale.class, "US", Locale.class));
      case "java/nio/charset/Charset.defaultCharset()" ->
          code.add(readConstant(StandardCharsets.class, "UTF_8", Charset.class));
      case "java/util/stream/StreamSupport.stream(Ljava/util/Spliterator;Z)" ->
          code.call(LibraryHooks.class, "createStream");
      default -> null;
    };
  }

  /** {@code ImmutableMap} marks its duplicate entries in such a map, and only looks them up. */
  private static @Nullable CodeBuilder replaceIdentityMapCall(MethodInsnNode call) {
    CodeBuilder code = new CodeBuilder();
    return switch (call.name) {
      case Bytecode.CONSTRUCTOR ->
          call.desc.equals("()V")
              ? code.add(Opcodes.POP2).call(LibraryHooks.class, "createIdentityMap")
              : null;
      case "get", "put" -> code.call(Map.class, call.name);
      default -> null;
    };
  }

  private static FieldInsnNode readConstant(Class<?> owner, String name, Class<?> type) {
    return new FieldInsnNode(
        Opcodes.GETSTATIC, Type.getInternalName(owner), name, Type.getDescriptor(type));
  }

  private static CodeBuilder loadClassName() {
    return new CodeBuilder()
        .loadReference(0)
        .call(Object.class, "getClass")
        .call(Class.class, "getName");
  }

  /** Returns whether a trap keeps {@code instruction} from ever running. */
  static boolean isTrapped(AbstractInsnNode instruction) {
    AbstractInsnNode previous = instruction.getPrevious();
    return previous != null
        && previous.getPrevious() instanceof MethodInsnNode call
        && call.owner.equals(Type.getInternalName(LibraryHooks.class))
        && call.name.equals("rejectEvent");
  }

  /**
   * Makes a forbidden call in an exception handler reject the event, and not the application.
   * Libraries log there, as {@code Preconditions} does if an argument's {@code toString} throws.
   */
  private static void addTraps(ClassNode owner, MethodNode method) {
    Set<AbstractInsnNode> normalFlow = findNormalFlow(method);
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      String problem =
          normalFlow.contains(instruction) ? null : CodeValidator.findJdkProblem(instruction);
      if (problem != null) {
        method.instructions.insertBefore(
            instruction,
            new CodeBuilder()
                .pushConstant(Bytecode.describeSite(owner, method, instruction) + problem)
                .call(LibraryHooks.class, "rejectEvent")
                .add(Opcodes.POP)
                .build());
      }
    }
  }

  /** Returns the instructions that can run before {@code method} has caught an exception. */
  private static Set<AbstractInsnNode> findNormalFlow(MethodNode method) {
    Set<AbstractInsnNode> visited = new HashSet<>();
    Deque<AbstractInsnNode> pending = new ArrayDeque<>(List.of(method.instructions.getFirst()));
    while (!pending.isEmpty()) {
      for (AbstractInsnNode instruction = pending.remove();
          instruction != null && visited.add(instruction);
          instruction = findFallThrough(instruction)) {
        Bytecode.getJumpTargets(instruction).forEach(pending::add);
      }
    }
    return visited;
  }

  private static @Nullable AbstractInsnNode findFallThrough(AbstractInsnNode instruction) {
    return switch (instruction.getOpcode()) {
      case Opcodes.GOTO, Opcodes.ATHROW, Opcodes.TABLESWITCH, Opcodes.LOOKUPSWITCH -> null;
      default -> Bytecode.isReturn(instruction) ? null : instruction.getNext();
    };
  }
}
