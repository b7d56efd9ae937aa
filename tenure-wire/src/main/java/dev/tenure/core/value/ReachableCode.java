package dev.tenure.core.value;

import dev.tenure.Ref;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The instructions of one method, and of the application's methods and static initializers that it
 * names, directly or not.
 */
public final class ReachableCode {
  /** The code of one method. */
  public record MethodCode(List<Instruction> instructions) {}

  /** A method as an instruction names it, which a class can inherit or override. */
  record MethodName(ClassDesc owner, String name, String descriptor) {
    static MethodName of(Executable executable) {
      Class<?> resultClass =
          executable instanceof Method method ? method.getReturnType() : void.class;
      return new MethodName(
          ClassDesc.of(executable.getDeclaringClass().getName()),
          executable instanceof Method ? executable.getName() : ConstantDescs.INIT_NAME,
          MethodType.methodType(resultClass, executable.getParameterTypes()).descriptorString());
    }

    boolean hasSameSignature(MethodName other) {
      return name.equals(other.name) && descriptor.equals(other.descriptor);
    }
  }

  private final Function<String, byte @Nullable []> classFileFinder;
  private final Function<ClassDesc, List<ClassDesc>> subtypeFinder;
  private final Predicate<MethodName> isCallFollowed;
  private final Set<MethodName> visitedMethods = new HashSet<>();
  private final Deque<MethodName> pendingMethods = new ArrayDeque<>();
  private final StringBuilder text = new StringBuilder();
  private final List<MethodCode> methods = new ArrayList<>();

  /**
   * Starts at the method of {@code owner} with {@code name} and {@code descriptor}.
   *
   * @param classFileFinder returns the class file with an internal name, as it was compiled
   * @param subtypeFinder returns the subtypes of a class whose overrides count as reachable
   */
  public ReachableCode(
      ClassDesc owner,
      String name,
      String descriptor,
      Function<String, byte @Nullable []> classFileFinder,
      Function<ClassDesc, List<ClassDesc>> subtypeFinder) {
    this(
        List.of(new MethodName(owner, name, descriptor)),
        classFileFinder,
        subtypeFinder,
        _ -> true);
  }

  private ReachableCode(
      List<MethodName> entryPoints,
      Function<String, byte @Nullable []> classFileFinder,
      Function<ClassDesc, List<ClassDesc>> subtypeFinder,
      Predicate<MethodName> isCallFollowed) {
    this.classFileFinder = classFileFinder;
    this.subtypeFinder = subtypeFinder;
    this.isCallFollowed = isCallFollowed;
    entryPoints.forEach(this::addMethod);
    while (!pendingMethods.isEmpty()) {
      appendMethod(pendingMethods.remove());
    }
  }

  /**
   * Starts at {@code entryPoints}, in a client whose class loader has {@code referrer}. Follows
   * only the overrides in sealed hierarchies, since a client cannot list others.
   *
   * @param isCallFollowed whether the target of a virtual call counts as reachable
   */
  static ReachableCode of(
      Class<?> referrer, List<MethodName> entryPoints, Predicate<MethodName> isCallFollowed) {
    Function<String, byte @Nullable []> classFileFinder = name -> readClassFile(referrer, name);
    return new ReachableCode(
        entryPoints,
        classFileFinder,
        type ->
            Stream.ofNullable(findApplicationClass(type, classFileFinder))
                .map(ClassFile.of()::parse)
                .flatMap(ReachableCode::streamPermittedSubclasses)
                .toList(),
        isCallFollowed);
  }

  private static Stream<ClassDesc> streamPermittedSubclasses(ClassModel model) {
    return model.findAttribute(Attributes.permittedSubclasses()).stream()
        .flatMap(attribute -> attribute.permittedSubclasses().stream())
        .map(ClassEntry::asSymbol);
  }

  /** Returns the starting method first, or no method if its class file is missing. */
  public List<MethodCode> getMethods() {
    return methods;
  }

  /** Returns a hash that is independent of constant pools and debug information. */
  public int computeHash() {
    return StoredNames.computeId(text.toString());
  }

  static byte @Nullable [] readClassFile(Class<?> referrer, String internalName) {
    try (InputStream input = referrer.getResourceAsStream("/" + internalName + ".class")) {
      return input == null ? null : input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class file of " + internalName, e);
    }
  }

  private MethodName addCall(MethodName target) {
    return isCallFollowed.test(target) ? addMethod(target) : target;
  }

  private MethodName addMethod(MethodName method) {
    if (visitedMethods.add(method)) {
      pendingMethods.add(method);
    }
    return method;
  }

  /** Returns null for an array, and for a class of the JDK, SLF4J or the API. */
  private static byte @Nullable [] findApplicationClass(
      ClassDesc type, Function<String, byte @Nullable []> classFileFinder) {
    String descriptor = type.descriptorString();
    return type.isArray()
            || descriptor.startsWith("Ljava/")
            || descriptor.startsWith("Lorg/slf4j/")
            || type.packageName().equals(Ref.class.getPackageName())
        ? null
        : classFileFinder.apply(descriptor.substring(1, descriptor.length() - 1));
  }

  private void appendMethod(MethodName target) {
    byte[] classFile = findApplicationClass(target.owner(), classFileFinder);
    if (classFile == null) {
      return;
    }
    if (!target.name().startsWith("<")) {
      subtypeFinder
          .apply(target.owner())
          .forEach(subtype -> addCall(new MethodName(subtype, target.name(), target.descriptor())));
    }
    ClassModel type =
        ClassFile.of(
                ClassFile.DebugElementsOption.DROP_DEBUG,
                ClassFile.LineNumbersOption.DROP_LINE_NUMBERS)
            .parse(classFile);
    for (MethodModel method : type.methods()) {
      if (method.methodName().equalsString(target.name())
          && method.methodType().equalsString(target.descriptor())) {
        method.findAttribute(Attributes.code()).ifPresent(this::appendCode);
        return;
      }
    }
    Stream.concat(type.superclass().stream(), type.interfaces().stream())
        .forEach(supertype ->
            addMethod(new MethodName(supertype.asSymbol(), target.name(), target.descriptor())));
  }

  private void appendCode(CodeAttribute code) {
    List<Instruction> instructions = new ArrayList<>();
    Map<Label, Integer> labelIndexes = new HashMap<>();
    for (CodeElement element : code) {
      if (element instanceof LabelTarget target) {
        labelIndexes.put(target.label(), instructions.size());
      } else if (element instanceof Instruction instruction) {
        instructions.add(instruction);
      }
    }
    methods.add(new MethodCode(instructions));
    for (Instruction instruction : instructions) {
      Opcode opcode = instruction.opcode();
      text.append(opcode == Opcode.LDC_W ? Opcode.LDC : opcode)
          .append(resolveOperands(instruction, labelIndexes));
    }
    for (ExceptionCatch handler : code.exceptionHandlers()) {
      text.append(handler.catchType().map(ClassEntry::asInternalName))
          .append(
              Stream.of(handler.tryStart(), handler.tryEnd(), handler.handler())
                  .map(labelIndexes::get)
                  .toList());
    }
  }

  /** Returns operands that are independent of the constant pool, and adds the methods they name. */
  private List<?> resolveOperands(Instruction instruction, Map<Label, Integer> labelIndexes) {
    return switch (instruction) {
      case LoadInstruction load -> List.of(load.slot());
      case StoreInstruction store -> List.of(store.slot());
      case IncrementInstruction increment -> List.of(increment.slot(), increment.constant());
      case ConstantInstruction constant -> List.of(constant.constantValue());
      case TypeCheckInstruction check -> List.of(check.type().asInternalName());
      case BranchInstruction branch -> describeTargets(List.of(), branch.target(), labelIndexes);
      case TableSwitchInstruction table ->
          describeTargets(table.cases(), table.defaultTarget(), labelIndexes);
      case LookupSwitchInstruction lookup ->
          describeTargets(lookup.cases(), lookup.defaultTarget(), labelIndexes);
      case InvokeInstruction call -> {
        MethodName target =
            new MethodName(
                call.owner().asSymbol(), call.name().stringValue(), call.type().stringValue());
        yield List.of(call.opcode() == Opcode.INVOKESPECIAL ? addMethod(target) : addCall(target));
      }
      case InvokeDynamicInstruction call ->
          call.bootstrapArgs().stream().map(this::resolveArgument).toList();
      case FieldInstruction read when read.opcode() == Opcode.GETSTATIC ->
          List.of(
              read.name().stringValue(),
              addMethod(
                  new MethodName(read.owner().asSymbol(), ConstantDescs.CLASS_INIT_NAME, "()V")));
      case FieldInstruction access -> List.of(access.name().stringValue());
      default -> List.of();
    };
  }

  private Object resolveArgument(ConstantDesc argument) {
    return argument instanceof DirectMethodHandleDesc target
        ? addCall(new MethodName(target.owner(), target.methodName(), target.lookupDescriptor()))
        : argument;
  }

  private static List<String> describeTargets(
      List<SwitchCase> cases, Label defaultTarget, Map<Label, Integer> labelIndexes) {
    return Stream.concat(cases.stream(), Stream.of(SwitchCase.of(0, defaultTarget)))
        .map(branch -> branch.caseValue() + ":" + labelIndexes.get(branch.target()))
        .toList();
  }
}
