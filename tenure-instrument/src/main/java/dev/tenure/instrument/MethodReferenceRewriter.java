package dev.tenure.instrument;

import dev.tenure.MethodReference;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Turns each reference to a library method or to {@code hashCode} into a reference to a new method
 * that makes the call. The JVM generates the classes of method references, so the other passes
 * could not rewrite the call there.
 */
final class MethodReferenceRewriter {
  /** Starts the descriptor of a call site that creates an unbound {@link MethodReference}. */
  private static final String EVENT_REFERENCE_PREFIX =
      "()L" + Type.getInternalName(MethodReference.class);

  private final ClassHierarchy hierarchy;

  MethodReferenceRewriter(ClassHierarchy hierarchy) {
    this.hierarchy = hierarchy;
  }

  void rewriteClass(ClassNode node) {
    for (MethodNode method : List.copyOf(node.methods)) {
      for (AbstractInsnNode instruction : method.instructions) {
        Handle target = Bytecode.findLambdaTarget(instruction);
        if (target != null) {
          InvokeDynamicInsnNode reference = (InvokeDynamicInsnNode) instruction;
          reference.bsmArgs[Bytecode.LAMBDA_TARGET_INDEX] = selectTarget(node, reference, target);
        }
      }
    }
  }

  private Handle selectTarget(ClassNode owner, InvokeDynamicInsnNode reference, Handle target) {
    // A follow-up is named by the reference's target, and the JVM discards a result by itself.
    Handle adapted =
        reference.desc.startsWith(EVENT_REFERENCE_PREFIX)
            ? KotlinCode.findAdaptedMethod(owner, target)
            : null;
    Handle direct = adapted != null ? adapted : target;
    return needsBridge(direct) ? addBridge(owner, reference, direct) : direct;
  }

  private boolean needsBridge(Handle target) {
    // The implicit method of a record hashes identities, so every call of hashCode is rewritten.
    return (target.getName().equals("hashCode") && target.getDesc().equals("()I"))
        || hierarchy.findLibraryOwner(target.getOwner(), target.getName(), target.getDesc())
            != null;
  }

  /** Adds a static method that calls {@code target}, for a method reference. */
  private static Handle addBridge(ClassNode owner, AbstractInsnNode reference, Handle target) {
    boolean isConstructor = target.getTag() == Opcodes.H_NEWINVOKESPECIAL;
    Type returnType =
        isConstructor
            ? Type.getObjectType(target.getOwner())
            : Type.getReturnType(target.getDesc());
    Type[] parameterTypes = getParameterTypes(reference, target);
    LabelNode start = new LabelNode();
    CodeBuilder code =
        new CodeBuilder()
            .add(start)
            .add(new LineNumberNode(Math.max(0, Bytecode.findLineNumber(reference)), start));
    if (isConstructor) {
      code.add(new TypeInsnNode(Opcodes.NEW, target.getOwner())).add(Opcodes.DUP);
    }
    int variable = 0;
    for (Type type : parameterTypes) {
      code.load(type, variable);
      variable += type.getSize();
    }
    String name = Bytecode.GENERATED_PREFIX + "reference$" + owner.methods.size();
    String descriptor = Type.getMethodDescriptor(returnType, parameterTypes);
    code.add(
            new MethodInsnNode(
                getCallOpcode(target),
                target.getOwner(),
                target.getName(),
                target.getDesc(),
                target.isInterface()))
        .add(returnType.getOpcode(Opcodes.IRETURN))
        .defineMethod(owner, Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC, name, descriptor);
    return new Handle(
        Opcodes.H_INVOKESTATIC,
        owner.name,
        name,
        descriptor,
        Bytecode.hasFlag(owner.access, Opcodes.ACC_INTERFACE));
  }

  private static Type[] getParameterTypes(AbstractInsnNode reference, Handle target) {
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(target.getDesc())));
    if (target.getTag() != Opcodes.H_INVOKESTATIC
        && target.getTag() != Opcodes.H_NEWINVOKESPECIAL) {
      // A captured receiver must have exactly the type of the parameter that receives it.
      Type[] capturedTypes =
          reference instanceof InvokeDynamicInsnNode site
              ? Type.getArgumentTypes(site.desc)
              : new Type[0];
      types.addFirst(
          capturedTypes.length > 0 ? capturedTypes[0] : Type.getObjectType(target.getOwner()));
    }
    return types.toArray(Type[]::new);
  }

  private static int getCallOpcode(Handle target) {
    return switch (target.getTag()) {
      case Opcodes.H_INVOKESTATIC -> Opcodes.INVOKESTATIC;
      case Opcodes.H_INVOKEVIRTUAL -> Opcodes.INVOKEVIRTUAL;
      case Opcodes.H_INVOKEINTERFACE -> Opcodes.INVOKEINTERFACE;
      default -> Opcodes.INVOKESPECIAL;
    };
  }
}
