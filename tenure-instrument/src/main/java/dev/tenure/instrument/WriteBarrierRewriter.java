package dev.tenure.instrument;

import dev.tenure.core.hook.FrozenObjects;
import dev.tenure.core.hook.LibraryHooks;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Protects the {@link FrozenObjects}: checks the target of each array store, of each write to a
 * non-final field, and each array that the JDK could modify or expose. It runs after the passes
 * that analyze the operand stack.
 */
final class WriteBarrierRewriter {
  /** The JDK methods that neither modify an array argument nor return a view that can. */
  private static final Pattern READ_ONLY_METHODS =
      Pattern.compile(
          """
          (?x) java/lang/String(Builder|Buffer)?[.](?!getChars|getBytes).*
          | java/util/Arrays[.](?!asList|fill|setAll|sort).*
          | java/util/(Objects|Spliterators|List|Set|Map|EnumSet|stream/\\w*Stream)[.](?!toArray).*
          | java/util/Collections[.]addAll
          | java/io/(String)?Writer[.]write
          | java/lang/Character[.]codePoint.*
          | java/math/Big(Decimal|Integer)[.]<init>
          | java/(security/MessageDigest|util/zip/CRC32C?)[.]update
          """);

  /** Marks a field that only caches what its object's other fields determine. */
  private static final String LAZY_INIT = "/errorprone/annotations/concurrent/LazyInit;";

  private static final Type OBJECT = Type.getType(Object.class);

  /** The types of the value operands of the opcodes from {@code IASTORE} to {@code SASTORE}. */
  private static final List<Type> ELEMENT_TYPES =
      List.of(
          Type.INT_TYPE,
          Type.LONG_TYPE,
          Type.FLOAT_TYPE,
          Type.DOUBLE_TYPE,
          OBJECT,
          Type.INT_TYPE,
          Type.INT_TYPE,
          Type.INT_TYPE);

  private final ClassHierarchy hierarchy;
  private final ClassNode owner;
  private final MethodNode method;
  private final int firstFreeVariable;

  WriteBarrierRewriter(ClassHierarchy hierarchy, ClassNode owner, MethodNode method) {
    this.hierarchy = hierarchy;
    this.owner = owner;
    this.method = method;
    this.firstFreeVariable = method.maxLocals;
  }

  void rewriteMethod() {
    // All classes are initialized before anything is frozen.
    if (method.name.equals(Bytecode.INITIALIZER)) {
      return;
    }
    List<AbstractInsnNode> earlyWrites = listWritesToUninitializedThis();
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      int opcode = instruction.getOpcode();
      if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
        Type element = ELEMENT_TYPES.get(opcode - Opcodes.IASTORE);
        checkOperands(instruction, List.of(OBJECT, Type.INT_TYPE, element), index -> index == 0);
      } else if (opcode == Opcodes.PUTFIELD && !earlyWrites.contains(instruction)) {
        rewriteFieldWrite((FieldInsnNode) instruction);
      } else if (instruction instanceof MethodInsnNode call) {
        rewriteCall(call);
      }
    }
  }

  /** The JVM forbids passing {@code this} to a check before the call of {@code super(...)}. */
  private List<AbstractInsnNode> listWritesToUninitializedThis() {
    if (!method.name.equals(Bytecode.CONSTRUCTOR)) {
      return List.of();
    }
    List<AbstractInsnNode> writes =
        Arrays.stream(method.instructions.toArray())
            .filter(each -> each.getOpcode() == Opcodes.PUTFIELD)
            .filter(write -> !isFinal(findField((FieldInsnNode) write)))
            .toList();
    if (writes.isEmpty()) {
      return writes;
    }
    @Nullable Frame<BasicValue>[] frames =
        Bytecode.computeFrames(
            owner,
            method,
            new MarkingInterpreter(each -> each instanceof VarInsnNode load && load.var == 0));
    return writes.stream()
        .filter(write -> MarkingInterpreter.isMarked(frames[method.instructions.indexOf(write)], 1))
        .toList();
  }

  private void rewriteFieldWrite(FieldInsnNode write) {
    FieldNode field = findField(write);
    if (isFinal(field)) {
      return;
    } else if (field != null && isCache(field, write)) {
      skipIfFrozen(write);
    } else {
      checkOperands(write, List.of(OBJECT, Type.getType(write.desc)), index -> index == 0);
    }
  }

  /** A cache can stay empty unless the method reads it again. */
  private static boolean isCache(FieldNode field, FieldInsnNode write) {
    for (AbstractInsnNode next = write.getNext(); next != null; next = next.getNext()) {
      if (next.getOpcode() == Opcodes.GETFIELD && ((FieldInsnNode) next).name.equals(field.name)) {
        return false;
      }
    }
    return field.visibleAnnotations != null
        && field.visibleAnnotations.stream().anyMatch(each -> each.desc.endsWith(LAZY_INIT));
  }

  private void skipIfFrozen(FieldInsnNode write) {
    Type type = Type.getType(write.desc);
    LabelNode writeLabel = new LabelNode();
    LabelNode end = new LabelNode();
    CodeBuilder code = new CodeBuilder().store(type, firstFreeVariable).add(Opcodes.DUP);
    callHook(code, "isFrozen")
        .add(new JumpInsnNode(Opcodes.IFEQ, writeLabel))
        .add(Opcodes.POP)
        .add(new JumpInsnNode(Opcodes.GOTO, end))
        .add(writeLabel)
        .load(type, firstFreeVariable);
    method.instructions.insertBefore(write, code.build());
    method.instructions.insert(write, end);
  }

  private void rewriteCall(MethodInsnNode call) {
    List<Type> types = List.of(Type.getArgumentTypes(call.desc));
    if (call.owner.equals("java/lang/System") && call.name.equals("arraycopy")) {
      checkOperands(call, types, index -> index == 2);
    } else if (call.owner.equals("java/lang/reflect/Array") && call.name.equals("set")) {
      checkOperands(call, types, index -> index == 0);
    } else if (call.name.equals("toArray")
        && call.desc.startsWith("(Ljava/util/function/IntFunction;)")) {
      method.instructions.insertBefore(call, callHook(new CodeBuilder(), "checkGenerator").build());
    } else if (types.stream().anyMatch(type -> type.getSort() == Type.ARRAY)
        && mayModifyArrays(call)) {
      checkOperands(call, types, index -> types.get(index).getSort() == Type.ARRAY);
    }
  }

  /** The hooks that replace library calls only read their arrays. */
  private boolean mayModifyArrays(MethodInsnNode call) {
    String libraryOwner = hierarchy.findLibraryOwner(call.owner, call.name, call.desc);
    // A class of the application can inherit the implementation of its interface from the JDK.
    return libraryOwner == null
        ? call.getOpcode() == Opcodes.INVOKEINTERFACE && !hierarchy.isImplementedByApplication(call)
        : libraryOwner.startsWith("java/")
            && !READ_ONLY_METHODS.matcher(libraryOwner + "." + call.name).matches();
  }

  /** Checks those of the top operands, which have {@code types}, whose index is a target. */
  private void checkOperands(
      AbstractInsnNode instruction, List<Type> types, IntPredicate isTarget) {
    CodeBuilder code = new CodeBuilder();
    for (int index = types.size() - 1; index >= 0; index--) {
      if (isTarget.test(index)) {
        callHook(code.add(Opcodes.DUP), "checkWrite");
      }
      if (index > 0) {
        code.store(types.get(index), firstFreeVariable + 2 * index);
      }
    }
    for (int index = 1; index < types.size(); index++) {
      code.load(types.get(index), firstFreeVariable + 2 * index);
    }
    method.instructions.insertBefore(instruction, code.build());
  }

  private CodeBuilder callHook(CodeBuilder code, String name) {
    return code.pushConstant(Type.getObjectType(owner.name)).call(LibraryHooks.class, name);
  }

  private @Nullable FieldNode findField(FieldInsnNode access) {
    return hierarchy.getSuperclassChain(access.owner).stream()
        .flatMap(node -> node.fields.stream())
        .filter(field -> field.name.equals(access.name))
        .findFirst()
        .orElse(null);
  }

  private static boolean isFinal(@Nullable FieldNode field) {
    return field != null && Bytecode.hasFlag(field.access, Opcodes.ACC_FINAL);
  }
}
