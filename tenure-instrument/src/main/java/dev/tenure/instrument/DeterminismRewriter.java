package dev.tenure.instrument;

import dev.tenure.core.hook.OrderedCollections;
import dev.tenure.core.hook.StableHashes;
import dev.tenure.core.value.UnorderedMap;
import dev.tenure.core.value.UnorderedSet;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Replaces the library behavior that differs between JVMs: the iteration order of hash tables,
 * identity hash codes, and whether assertions are enabled.
 */
final class DeterminismRewriter {
  private static final List<Class<?>> HASHED_BY_CONTENT =
      List.of(Enum.class, List.class, Set.class, Map.class, Map.Entry.class);
  private static final Type OBJECT_ARRAY = Type.getType(Object[].class);
  private static final Map<String, String> ORDERED_CLASSES =
      Map.of(
          "java/util/HashMap",
          Type.getInternalName(UnorderedMap.class),
          "java/util/HashSet",
          Type.getInternalName(UnorderedSet.class));

  /** A static method that takes the place of another with the same parameters. */
  private record Replacement(Class<?> owner, String name) {}

  private static final Map<String, Replacement> REPLACEMENTS =
      Map.ofEntries(
          replace("java/util/Set.of", OrderedCollections.class, "createSet"),
          replace("java/util/Set.copyOf", OrderedCollections.class, "copySet"),
          replace("java/util/Map.of", OrderedCollections.class, "createMap"),
          replace("java/util/Map.ofEntries", OrderedCollections.class, "createMapOfEntries"),
          replace("java/util/Map.copyOf", OrderedCollections.class, "copyMap"),
          replace("java/util/HashMap.newHashMap", OrderedCollections.class, "newHashMap"),
          replace("java/util/HashSet.newHashSet", OrderedCollections.class, "newHashSet"),
          replaceCollector("toSet"),
          replaceCollector("toUnmodifiableSet"),
          replaceCollector("toMap"),
          replaceCollector("toUnmodifiableMap"),
          replaceCollector("groupingBy"),
          replace("java/util/Objects.hashCode", StableHashes.class, "hashNullable"),
          replace("java/util/Objects.hash", StableHashes.class, "hashArray"),
          replace("java/util/Arrays.deepHashCode", StableHashes.class, "hashNestedArrays"),
          replace("java/util/Arrays.hashCode", StableHashes.class, "hashArray"));

  private final ClassHierarchy hierarchy;
  private final Set<String> hashMapSubclasses;

  DeterminismRewriter(ClassHierarchy hierarchy) {
    this.hierarchy = hierarchy;
    this.hashMapSubclasses =
        hierarchy.getClasses().stream()
            .map(node -> node.name)
            .filter(name ->
                hierarchy.getSuperclassChain(name).getLast().superName.equals("java/util/HashMap"))
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Makes {@code assert} statements run regardless of the options of the JVM. */
  static void enableAssertions(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call
          && call.owner.equals("java/lang/Class")
          && call.name.equals("desiredAssertionStatus")
          && call.getPrevious() instanceof LdcInsnNode classConstant) {
        method.instructions.remove(classConstant);
        method.instructions.set(call, new InsnNode(Opcodes.ICONST_1));
      }
    }
  }

  void rewriteClass(ClassNode node) {
    node.superName = getOrderedClass(node.superName);
    for (MethodNode method : node.methods) {
      method.name = getMethodName(node.name, method.name);
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call) {
          call.name = getMethodName(call.owner, call.name);
          rewriteCall(method.instructions, call);
        } else if (instruction instanceof InvokeDynamicInsnNode reference) {
          renameMethod(reference);
        } else if (instruction instanceof TypeInsnNode allocation
            && allocation.getOpcode() == Opcodes.NEW) {
          allocation.desc = getOrderedClass(allocation.desc);
        }
      }
    }
  }

  private void rewriteCall(InsnList instructions, MethodInsnNode call) {
    if (call.getOpcode() == Opcodes.INVOKESTATIC) {
      rewriteStaticCall(instructions, call);
    } else if (call.name.equals(Bytecode.CONSTRUCTOR)) {
      call.owner = getOrderedClass(call.owner);
    } else {
      String hookName = findHashHook(call);
      if (hookName != null) {
        replaceInstruction(
            instructions, call, new CodeBuilder().call(StableHashes.class, hookName));
      }
    }
  }

  /** Returns the method of {@link StableHashes} that replaces the instance {@code call}, if any. */
  private @Nullable String findHashHook(MethodInsnNode call) {
    boolean isHashCode = call.name.equals("hashCode") && call.desc.equals("()I");
    if (call.getOpcode() != Opcodes.INVOKESPECIAL) {
      return isHashCode ? "hashObject" : null;
    } else if (!isHashCode && !(call.name.equals("toString") && call.desc.startsWith("()"))) {
      return null;
    }
    Class<?> owner = findDeclaringLibraryClass(call);
    if (owner == Object.class) {
      return isHashCode ? "hashIdentity" : "describeObject";
    }
    return isHashCode
            && owner != null
            && HASHED_BY_CONTENT.stream().anyMatch(type -> type.isAssignableFrom(owner))
        ? "hashLibraryObject"
        : null;
  }

  /** Returns null if the application declares the method, which is public and has no parameter. */
  private @Nullable Class<?> findDeclaringLibraryClass(MethodInsnNode call) {
    return Optional.ofNullable(hierarchy.findLibraryOwner(call.owner, call.name, call.desc))
        .flatMap(ClassHierarchy::findLibraryClass)
        .stream()
        .flatMap(type -> Arrays.stream(type.getMethods()))
        .filter(method -> method.getName().equals(call.name) && method.getParameterCount() == 0)
        .map(Method::getDeclaringClass)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the name of a method of {@code owner}. A subclass of {@code HashMap} must not override
   * the eviction test of the class that takes the place of {@code HashMap}.
   */
  private String getMethodName(String owner, String name) {
    return name.equals("removeEldestEntry") && hashMapSubclasses.contains(owner)
        ? Bytecode.GENERATED_PREFIX + name
        : name;
  }

  private void renameMethod(InvokeDynamicInsnNode reference) {
    Handle target = Bytecode.findLambdaTarget(reference);
    if (target != null) {
      reference.bsmArgs[Bytecode.LAMBDA_TARGET_INDEX] =
          new Handle(
              target.getTag(),
              target.getOwner(),
              getMethodName(target.getOwner(), target.getName()),
              target.getDesc(),
              target.isInterface());
    }
  }

  private static void rewriteStaticCall(InsnList instructions, MethodInsnNode call) {
    Replacement replacement = REPLACEMENTS.get(call.owner + "." + call.name);
    if (replacement == null) {
      return;
    }
    CodeBuilder code = new CodeBuilder();
    List<Type> parameterTypes = List.of(Type.getArgumentTypes(call.desc));
    if (call.name.equals("of") && !parameterTypes.contains(OBJECT_ARRAY)) {
      packArguments(code, parameterTypes.size());
      parameterTypes = List.of(OBJECT_ARRAY);
    }
    for (Method overload : replacement.owner().getDeclaredMethods()) {
      if (overload.getName().equals(replacement.name())
          && List.of(Type.getArgumentTypes(overload)).equals(parameterTypes)) {
        code.callStatic(
            Type.getInternalName(replacement.owner()),
            replacement.name(),
            Type.getMethodDescriptor(overload));
        replaceInstruction(instructions, call, code);
      }
    }
  }

  /** Replaces the top {@code argumentCount} references on the stack with an array of them. */
  private static void packArguments(CodeBuilder code, int argumentCount) {
    code.pushConstant(argumentCount)
        .add(new TypeInsnNode(Opcodes.ANEWARRAY, ClassHierarchy.OBJECT));
    for (int index = argumentCount - 1; index >= 0; index--) {
      code.add(Opcodes.DUP_X1)
          .add(Opcodes.SWAP)
          .pushConstant(index)
          .add(Opcodes.SWAP)
          .add(Opcodes.AASTORE);
    }
  }

  private static void replaceInstruction(
      InsnList instructions, AbstractInsnNode original, CodeBuilder replacement) {
    instructions.insert(original, replacement.build());
    instructions.remove(original);
  }

  private static String getOrderedClass(String name) {
    return ORDERED_CLASSES.getOrDefault(name, name);
  }

  private static Map.Entry<String, Replacement> replace(
      String original, Class<?> owner, String name) {
    return Map.entry(original, new Replacement(owner, name));
  }

  private static Map.Entry<String, Replacement> replaceCollector(String name) {
    return replace("java/util/stream/Collectors." + name, OrderedCollections.class, name);
  }
}
