package dev.tenure.instrument;

import dev.tenure.Context;
import dev.tenure.core.escrow.Counter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * Says which classes hold the state of contexts, and numbers their fields.
 *
 * <p>A class is <em>managed</em> if it is a context class, or a superclass of one that declares or
 * inherits instance fields. The topmost managed class of a hierarchy is its <em>root</em>.
 */
final class ContextLayout {
  private static final String CONTEXT_DESCRIPTOR = Type.getDescriptor(Context.class);

  /** An instance field of a managed class, with its index in {@link ContextState}. */
  record ManagedField(String owner, FieldNode node, int index) {
    Type getType() {
      return Type.getType(node.desc);
    }

    boolean isCounter() {
      return !Bytecode.hasFlag(node.access, Opcodes.ACC_FINAL) && Bytecode.isIntOrLong(getType());
    }

    /** Returns the name of the static getter and setter. A counter's getter returns its Counter. */
    String getAccessorName() {
      return Bytecode.GENERATED_PREFIX + "field$" + node.name;
    }

    String getGetterDescriptor() {
      return Type.getMethodDescriptor(
          isCounter() ? Type.getType(Counter.class) : getType(), Type.getObjectType(owner));
    }

    String getSetterDescriptor() {
      return Type.getMethodDescriptor(Type.VOID_TYPE, Type.getObjectType(owner), getType());
    }
  }

  private final ClassHierarchy hierarchy;
  private final Set<String> contextsAndSuperclasses = new HashSet<>();
  private final Map<String, List<ManagedField>> declaredFieldsByManagedClass = new HashMap<>();

  ContextLayout(ClassHierarchy hierarchy) {
    this.hierarchy = hierarchy;
    for (ClassNode node : hierarchy.getClasses()) {
      if (isContext(node.name)) {
        addContextClass(node);
      }
    }
  }

  static boolean hasContextAnnotation(ClassNode node) {
    return node.visibleAnnotations != null
        && node.visibleAnnotations.stream()
            .anyMatch(annotation -> annotation.desc.equals(CONTEXT_DESCRIPTOR));
  }

  boolean isContext(String name) {
    return hierarchy.getSuperclassChain(name).stream()
        .anyMatch(ContextLayout::hasContextAnnotation);
  }

  boolean isContextOrSuperclass(String name) {
    return contextsAndSuperclasses.contains(name);
  }

  boolean isManaged(String name) {
    return declaredFieldsByManagedClass.containsKey(name);
  }

  boolean isRoot(ClassNode node) {
    return isManaged(node.name) && !isManaged(node.superName);
  }

  List<ManagedField> getDeclaredFields(String name) {
    return declaredFieldsByManagedClass.getOrDefault(name, List.of());
  }

  /** Returns the managed field that {@code instruction} reads or writes, if any. */
  @Nullable ManagedField findField(AbstractInsnNode instruction) {
    if (!(instruction instanceof FieldInsnNode access)
        || access.getOpcode() == Opcodes.GETSTATIC
        || access.getOpcode() == Opcodes.PUTSTATIC) {
      return null;
    }
    for (ClassNode node : hierarchy.getSuperclassChain(access.owner)) {
      for (ManagedField field : getDeclaredFields(node.name)) {
        if (field.node().name.equals(access.name)) {
          return field;
        }
      }
    }
    return null;
  }

  private void addContextClass(ClassNode contextClass) {
    int fieldCount = 0;
    for (ClassNode node : hierarchy.getSuperclassChain(contextClass.name).reversed()) {
      contextsAndSuperclasses.add(node.name);
      List<ManagedField> fields = new ArrayList<>();
      for (FieldNode field :
          node.fields.stream().sorted(Comparator.comparing(each -> each.name)).toList()) {
        if (!Bytecode.hasFlag(field.access, Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC)) {
          fields.add(new ManagedField(node.name, field, fieldCount++));
        }
      }
      if (fieldCount > 0 || isContext(node.name)) {
        declaredFieldsByManagedClass.put(node.name, fields);
      }
    }
  }
}
