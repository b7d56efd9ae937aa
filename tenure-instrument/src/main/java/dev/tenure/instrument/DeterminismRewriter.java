package dev.tenure.instrument;

import dev.tenure.core.hook.OrderedCollections;
import dev.tenure.core.hook.StableHashes;
import dev.tenure.core.value.UnorderedMap;
import dev.tenure.core.value.UnorderedSet;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Replaces the library behavior that differs between JVMs: the iteration order of hash tables,
 * identity hash codes, and whether assertions are enabled.
 */
final class DeterminismRewriter {
  private static final String HASH_CODE = "hashCode";
  private static final String HASH_CODE_DESCRIPTOR = "()I";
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
          replace("java/util/Arrays.hashCode", StableHashes.class, "hashArray"));

  private final ClassHierarchy hierarchy;

  DeterminismRewriter(ClassHierarchy hierarchy) {
    this.hierarchy = hierarchy;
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
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call) {
          rewriteCall(method.instructions, call);
        } else if (instruction instanceof TypeInsnNode allocation
            && allocation.getOpcode() == Opcodes.NEW) {
          allocation.desc = getOrderedClass(allocation.desc);
        } else if (method.name.equals(HASH_CODE)
            && Bytecode.isLinkedBy(instruction, Bytecode.RECORD_METHOD_FACTORY)) {
          replaceInstruction(method.instructions, instruction, hashComponents(node));
        }
      }
    }
  }

  private void rewriteCall(InsnList instructions, MethodInsnNode call) {
    if (call.getOpcode() == Opcodes.INVOKESTATIC) {
      rewriteStaticCall(instructions, call);
    } else if (call.name.equals(Bytecode.CONSTRUCTOR)) {
      call.owner = getOrderedClass(call.owner);
    } else if (call.name.equals(HASH_CODE) && call.desc.equals(HASH_CODE_DESCRIPTOR)) {
      if (call.getOpcode() != Opcodes.INVOKESPECIAL) {
        replaceInstruction(
            instructions, call, new CodeBuilder().call(StableHashes.class, "hashObject"));
      } else if (ClassHierarchy.OBJECT.equals(
          hierarchy.findLibraryOwner(call.owner, call.name, call.desc))) {
        replaceInstruction(
            instructions, call, new CodeBuilder().call(StableHashes.class, "hashIdentity"));
      }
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

  /** Replaces the record on top of the stack, which is {@code this}, with its hash code. */
  private static CodeBuilder hashComponents(ClassNode record) {
    CodeBuilder code = new CodeBuilder().add(Opcodes.POP).add(Opcodes.ICONST_0);
    for (FieldNode field : record.fields) {
      if (Bytecode.hasFlag(field.access, Opcodes.ACC_STATIC)) {
        continue;
      }
      Type type = Type.getType(field.desc);
      code.pushConstant(31)
          .add(Opcodes.IMUL)
          .loadReference(0)
          .add(new FieldInsnNode(Opcodes.GETFIELD, record.name, field.name, field.desc));
      if (Bytecode.isReference(type)) {
        code.call(StableHashes.class, "hashNullable");
      } else {
        code.callStatic(
            CodeBuilder.getWrapperName(type),
            HASH_CODE,
            Type.getMethodDescriptor(Type.INT_TYPE, type));
      }
      code.add(Opcodes.IADD);
    }
    return code;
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
