package dev.tenure.instrument;

import dev.tenure.core.hook.Hooks;
import dev.tenure.core.value.ClassTraits;
import dev.tenure.core.value.RecordObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.RecordComponentNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Adds what the codecs need: {@link ClassTraits} to each class, and the methods of {@link
 * RecordObject} to each record. It hooks comparisons of aliases. It inspects the code as it was
 * compiled.
 */
final class ValueClassRewriter {
  private static final String RECORD = "java/lang/Record";

  /** Only assigns the components. No constructor of an application has the second parameter. */
  private static final String RAW_CONSTRUCTOR_DESCRIPTOR =
      Type.getMethodDescriptor(
          Type.VOID_TYPE, Type.getType(Object[].class), Type.getType(RecordObject.class));

  private final IdentityAnalysis identityAnalysis;
  private final List<Type> comparedLibraryTypes;

  ValueClassRewriter(IdentityAnalysis identityAnalysis) {
    this.identityAnalysis = identityAnalysis;
    this.comparedLibraryTypes = identityAnalysis.listComparedLibraryTypes();
  }

  void addTraits(ClassNode node, boolean isSelectable) {
    AnnotationVisitor traits = node.visitAnnotation(Type.getDescriptor(ClassTraits.class), true);
    traits.visit("isSelectable", isSelectable);
    traits.visit("isComparedByIdentity", identityAnalysis.isComparedByIdentity(node));
    traits.visit("hasUntracedIdentity", !identityAnalysis.isAnalyzed(node));
    traits.visit(
        "hasExplicitEquals", node.methods.stream().anyMatch(ValueClassRewriter::isExplicitEquals));
    traits.visit(
        "hasImplicitHashCode",
        node.methods.stream()
            .anyMatch(method -> method.name.equals("hashCode") && isImplicit(method)));
    traits.visit(
        "mayModifyArguments",
        node.methods.stream()
            .filter(method -> method.name.equals(Bytecode.CONSTRUCTOR))
            .flatMap(method -> Arrays.stream(method.instructions.toArray()))
            .anyMatch(instruction -> mayModifyArgument(instruction, node)));
    AnnotationVisitor comparedClasses = traits.visitArray("comparedLibraryClasses");
    comparedLibraryTypes.forEach(type -> comparedClasses.visit(null, type));
    AnnotationVisitor components = traits.visitArray("computedComponents");
    if (node.superName.equals(RECORD)) {
      findComputedComponents(node).forEach(name -> components.visit(null, name));
    }
  }

  /** Makes each comparison by identity treat a constant and its aliases as one object. */
  void rewriteComparisons(ClassNode node) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (identityAnalysis.mayCompareAliases(instruction)) {
          method.instructions.insertBefore(
              instruction,
              new CodeBuilder()
                  .add(Opcodes.SWAP)
                  .add(Opcodes.DUP_X1)
                  .call(Hooks.class, "unifyConstantOperands")
                  .build());
        }
      }
    }
  }

  static void addRecordMembers(ClassNode node) {
    if (!node.superName.equals(RECORD)) {
      return;
    }
    node.interfaces.add(Type.getInternalName(RecordObject.class));
    List<RecordComponentNode> components = listComponents(node);
    CodeBuilder constructor =
        new CodeBuilder()
            .loadReference(0)
            .add(new MethodInsnNode(Opcodes.INVOKESPECIAL, RECORD, Bytecode.CONSTRUCTOR, "()V"));
    CodeBuilder getter =
        new CodeBuilder()
            .pushConstant(components.size())
            .add(new TypeInsnNode(Opcodes.ANEWARRAY, ClassHierarchy.OBJECT));
    for (int index = 0; index < components.size(); index++) {
      RecordComponentNode component = components.get(index);
      Type type = Type.getType(component.descriptor);
      constructor
          .loadReference(0)
          .loadReference(1)
          .pushConstant(index)
          .add(Opcodes.AALOAD)
          .unbox(type)
          .add(
              new FieldInsnNode(Opcodes.PUTFIELD, node.name, component.name, component.descriptor));
      getter
          .add(Opcodes.DUP)
          .pushConstant(index)
          .loadReference(0)
          .add(new FieldInsnNode(Opcodes.GETFIELD, node.name, component.name, component.descriptor))
          .box(type)
          .add(Opcodes.AASTORE);
    }
    constructor
        .add(Opcodes.RETURN)
        .defineMethod(node, Opcodes.ACC_PRIVATE, Bytecode.CONSTRUCTOR, RAW_CONSTRUCTOR_DESCRIPTOR);
    getter
        .add(Opcodes.ARETURN)
        .defineMethod(
            node,
            Opcodes.ACC_PUBLIC,
            Bytecode.GENERATED_PREFIX + "getComponents",
            "()[Ljava/lang/Object;");
    new CodeBuilder()
        .add(new TypeInsnNode(Opcodes.NEW, node.name))
        .add(Opcodes.DUP)
        .loadReference(1)
        .add(Opcodes.ACONST_NULL)
        .add(
            new MethodInsnNode(
                Opcodes.INVOKESPECIAL, node.name, Bytecode.CONSTRUCTOR, RAW_CONSTRUCTOR_DESCRIPTOR))
        .add(Opcodes.ARETURN)
        .defineMethod(
            node,
            Opcodes.ACC_PUBLIC,
            Bytecode.GENERATED_PREFIX + "createRecord",
            "([Ljava/lang/Object;)Ljava/lang/Object;");
  }

  /** Throwing an exception of the JDK, as a check of an argument does, modifies nothing. */
  private static boolean mayModifyArgument(AbstractInsnNode instruction, ClassNode owner) {
    int opcode = instruction.getOpcode();
    return switch (instruction) {
      case MethodInsnNode call -> !call.owner.matches("java/lang/(Record|\\w*Exception)");
      case FieldInsnNode access -> opcode == Opcodes.PUTFIELD && !access.owner.equals(owner.name);
      default -> opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE;
    };
  }

  private static boolean isExplicitEquals(MethodNode method) {
    return IdentityAnalysis.isEquals(method.name, method.desc) && !isImplicit(method);
  }

  private static boolean isImplicit(MethodNode method) {
    return Arrays.stream(method.instructions.toArray())
        .anyMatch(call -> Bytecode.isLinkedBy(call, Bytecode.RECORD_METHOD_FACTORY));
  }

  private static List<String> findComputedComponents(ClassNode record) {
    String descriptor = getConstructorDescriptor(record);
    List<AbstractInsnNode> instructions =
        record.methods.stream()
            .filter(method ->
                method.name.equals(Bytecode.CONSTRUCTOR) && method.desc.equals(descriptor))
            .flatMap(method -> Arrays.stream(method.instructions.toArray()))
            .toList();
    List<String> names = new ArrayList<>();
    int variable = 1;
    for (RecordComponentNode component : listComponents(record)) {
      int parameter = variable;
      if (instructions.stream().anyMatch(each -> computesComponent(each, component, parameter))) {
        names.add(component.name);
      }
      variable += Type.getType(component.descriptor).getSize();
    }
    return names;
  }

  private static boolean computesComponent(
      AbstractInsnNode instruction, RecordComponentNode component, int parameter) {
    return switch (instruction) {
      case IincInsnNode increment -> increment.var == parameter;
      case VarInsnNode access -> access.var == parameter && access.getOpcode() >= Opcodes.ISTORE;
      case FieldInsnNode access ->
          access.getOpcode() == Opcodes.PUTFIELD
              && access.name.equals(component.name)
              && !(access.getPrevious() instanceof VarInsnNode load && load.var == parameter);
      default -> false;
    };
  }

  private static String getConstructorDescriptor(ClassNode record) {
    return Type.getMethodDescriptor(
        Type.VOID_TYPE,
        listComponents(record).stream()
            .map(component -> Type.getType(component.descriptor))
            .toArray(Type[]::new));
  }

  private static List<RecordComponentNode> listComponents(ClassNode record) {
    return record.recordComponents == null ? List.of() : record.recordComponents;
  }
}
