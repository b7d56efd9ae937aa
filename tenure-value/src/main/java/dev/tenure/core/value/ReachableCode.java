package dev.tenure.core.value;

import dev.tenure.Ref;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The instructions of one method, and of the application's methods and static initializers that it
 * names, directly or not. Classes have their internal names.
 */
public final class ReachableCode {
  /** The code of one method. */
  public record MethodCode(List<AbstractInsnNode> instructions) {}

  /** A method as an instruction names it, which a class can inherit or override. */
  record MethodName(String owner, String name, String descriptor) {
    static MethodName of(Executable executable) {
      Class<?> resultClass =
          executable instanceof Method method ? method.getReturnType() : void.class;
      return new MethodName(
          Type.getInternalName(executable.getDeclaringClass()),
          executable instanceof Method ? executable.getName() : ConstantDescs.INIT_NAME,
          MethodType.methodType(resultClass, executable.getParameterTypes()).descriptorString());
    }

    boolean hasSameSignature(MethodName other) {
      return name.equals(other.name) && descriptor.equals(other.descriptor);
    }
  }

  private static final String API_PACKAGE_PREFIX =
      Ref.class.getPackageName().replace('.', '/') + "/";

  private final Function<String, byte @Nullable []> classFileFinder;
  private final Function<String, List<String>> subtypeFinder;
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
      String owner,
      String name,
      String descriptor,
      Function<String, byte @Nullable []> classFileFinder,
      Function<String, List<String>> subtypeFinder) {
    this(
        List.of(new MethodName(owner, name, descriptor)),
        classFileFinder,
        subtypeFinder,
        unused -> true);
  }

  private ReachableCode(
      List<MethodName> entryPoints,
      Function<String, byte @Nullable []> classFileFinder,
      Function<String, List<String>> subtypeFinder,
      Predicate<MethodName> isCallFollowed) {
    this.classFileFinder = classFileFinder;
    this.subtypeFinder = subtypeFinder;
    this.isCallFollowed = isCallFollowed;
    entryPoints.forEach(this::addMethod);
    appendPendingMethods();
  }

  /** Starts at {@code fragment}, which no class file needs to contain. */
  public static ReachableCode ofFragment(
      MethodNode fragment,
      Function<String, byte @Nullable []> classFileFinder,
      Function<String, List<String>> subtypeFinder) {
    ReachableCode code =
        new ReachableCode(List.of(), classFileFinder, subtypeFinder, unused -> true);
    code.appendCode(fragment);
    code.appendPendingMethods();
    return code;
  }

  private void appendPendingMethods() {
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
    Function<String, byte @Nullable []> classFileFinder =
        name -> ClassFiles.readClassFile(referrer, name);
    return new ReachableCode(
        entryPoints,
        classFileFinder,
        type ->
            Stream.ofNullable(findApplicationClass(type, classFileFinder))
                .flatMap(ReachableCode::streamPermittedSubclasses)
                .toList(),
        isCallFollowed);
  }

  private static Stream<String> streamPermittedSubclasses(byte[] classFile) {
    return Stream.ofNullable(
            ClassFiles.parseClass(classFile, ClassReader.SKIP_CODE).permittedSubclasses)
        .flatMap(List::stream);
  }

  /** Returns the starting method first, or no method if its class file is missing. */
  public List<MethodCode> getMethods() {
    return methods;
  }

  /** Returns a hash that is independent of constant pools and debug information. */
  public int computeHash() {
    return StoredNames.computeId(text.toString());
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
      String internalName, Function<String, byte @Nullable []> classFileFinder) {
    String packagePrefix = internalName.substring(0, internalName.lastIndexOf('/') + 1);
    return internalName.startsWith("[")
            || packagePrefix.startsWith("java/")
            || packagePrefix.startsWith("org/slf4j/")
            || packagePrefix.equals(API_PACKAGE_PREFIX)
        ? null
        : classFileFinder.apply(internalName);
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
    ClassNode type = ClassFiles.parseClass(classFile, ClassReader.SKIP_DEBUG);
    MethodNode method = ClassFiles.findMethod(type, target);
    if (method == null) {
      Stream.concat(Stream.ofNullable(type.superName), type.interfaces.stream())
          .forEach(supertype ->
              addMethod(new MethodName(supertype, target.name(), target.descriptor())));
    } else if (method.instructions.size() > 0) {
      appendCode(method);
    }
  }

  private void appendCode(MethodNode method) {
    List<AbstractInsnNode> instructions = new ArrayList<>();
    Map<LabelNode, Integer> labelIndexes = new HashMap<>();
    for (AbstractInsnNode node : method.instructions) {
      if (node instanceof LabelNode label) {
        labelIndexes.put(label, instructions.size());
      } else {
        instructions.add(node);
      }
    }
    methods.add(new MethodCode(instructions));
    Function<List<LabelNode>, List<Integer>> locator =
        labels -> labels.stream().map(labelIndexes::get).toList();
    for (AbstractInsnNode instruction : instructions) {
      text.append(instruction.getOpcode()).append(resolveOperands(instruction, locator));
    }
    for (TryCatchBlockNode handler : method.tryCatchBlocks) {
      text.append(handler.type)
          .append(locator.apply(List.of(handler.start, handler.end, handler.handler)));
    }
  }

  /** Returns operands that are independent of the constant pool, and adds the methods they name. */
  private List<?> resolveOperands(
      AbstractInsnNode instruction, Function<List<LabelNode>, List<Integer>> locator) {
    return switch (instruction) {
      case VarInsnNode access -> List.of(access.var);
      case IincInsnNode increment -> List.of(increment.var, increment.incr);
      case IntInsnNode constant -> List.of(constant.operand);
      case LdcInsnNode constant -> List.of(constant.cst);
      case TypeInsnNode check when isTypeCheck(check) -> List.of(check.desc);
      case JumpInsnNode branch -> locator.apply(List.of(branch.label));
      case TableSwitchInsnNode table ->
          List.of(table.min, locator.apply(table.labels), locator.apply(List.of(table.dflt)));
      case LookupSwitchInsnNode lookup ->
          List.of(lookup.keys, locator.apply(lookup.labels), locator.apply(List.of(lookup.dflt)));
      case MethodInsnNode call -> {
        MethodName target = new MethodName(call.owner, call.name, call.desc);
        yield List.of(
            call.getOpcode() == Opcodes.INVOKESPECIAL ? addMethod(target) : addCall(target));
      }
      case InvokeDynamicInsnNode call ->
          Arrays.stream(call.bsmArgs).map(this::resolveArgument).toList();
      case FieldInsnNode read when read.getOpcode() == Opcodes.GETSTATIC ->
          List.of(
              read.name,
              addMethod(new MethodName(read.owner, ConstantDescs.CLASS_INIT_NAME, "()V")));
      case FieldInsnNode access -> List.of(access.name);
      default -> List.of();
    };
  }

  private static boolean isTypeCheck(TypeInsnNode instruction) {
    return instruction.getOpcode() == Opcodes.CHECKCAST
        || instruction.getOpcode() == Opcodes.INSTANCEOF;
  }

  private Object resolveArgument(Object argument) {
    return argument instanceof Handle target
        ? addCall(new MethodName(target.getOwner(), target.getName(), target.getDesc()))
        : argument;
  }
}
