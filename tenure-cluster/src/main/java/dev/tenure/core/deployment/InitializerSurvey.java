package dev.tenure.core.deployment;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.ConstantValueAttribute;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the initial values of fields, in constructors and in every method that they can call.
 * Whatever it cannot classify counts as an initial value.
 */
final class InitializerSurvey {
  /**
   * What a constructor assigns to a field without using its parameters, in ascending order of
   * effect.
   */
  enum Initializer {
    /** Nothing, or the default value of the field's type. */
    NONE,
    /** An empty collection or map, which an unassigned tracked collection equals. */
    EMPTY_COLLECTION,
    /**
     * An empty {@code TreeMap} or {@code TreeSet}, which it equals if its keys are stored in order.
     */
    EMPTY_TREE,
    OTHER
  }

  /** A parameter of a constructor, by the slot of its variable. */
  record Parameter(MethodModel constructor, int slot) {
    boolean belongsTo(Constructor<?> candidate) {
      return constructor
          .methodType()
          .equalsString(
              MethodType.methodType(void.class, candidate.getParameterTypes()).descriptorString());
    }
  }

  private static final Set<Opcode> DEFAULT_VALUES =
      Set.of(
          Opcode.ACONST_NULL, Opcode.ICONST_0, Opcode.LCONST_0, Opcode.FCONST_0, Opcode.DCONST_0);

  private static final Set<Opcode> STATEMENT_ENDS = Set.of(Opcode.POP, Opcode.POP2, Opcode.ATHROW);

  /** The calls that yield an empty collection whose order a tracked collection can have. */
  private static final Pattern EMPTY_COLLECTION_CALLS =
      Pattern.compile(
          """
          (?x) java/util/( (ArrayList|LinkedList|ArrayDeque|Hash(Map|Set)|Tree(Map|Set))[.]<init>[(]I?F?[)]
          | (List|Set|Map)[.]of[(][)] | Collections[.]empty\\w+[(][)] ).*
          """);

  private final Map<ClassDesc, ClassModel> classes = new HashMap<>();

  /** By name and descriptor, so that a call reaches every override. */
  private final Map<String, List<MethodModel>> methodsBySignature = new HashMap<>();

  /** By the declaring class's descriptor followed by the field's name. */
  private final Map<String, Initializer> initializers = new HashMap<>();

  private final Set<String> readFields = new HashSet<>();
  private final Set<String> constantFields = new HashSet<>();
  private final Map<String, Set<Parameter>> sourcesByField = new HashMap<>();

  /** The parameters that a constructor passes to {@code this(...)} or {@code super(...)}. */
  private final Set<Parameter> forwardedParameters = new HashSet<>();

  /** The methods and constructors to which a constructor may pass a value of its own. */
  private final Set<MethodModel> helpers = new HashSet<>();

  private final Deque<MethodModel> pendingHelpers = new ArrayDeque<>();

  InitializerSurvey(List<ClassModel> models) {
    List<MethodModel> methods = new ArrayList<>();
    for (ClassModel model : models) {
      classes.put(model.thisClass().asSymbol(), model);
      methods.addAll(model.methods());
    }
    for (MethodModel method : methods) {
      methodsBySignature
          .computeIfAbsent(
              method.methodName().stringValue() + method.methodType().stringValue(),
              _ -> new ArrayList<>())
          .add(method);
    }
    for (MethodModel method : methods) {
      if (method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
        int lastParameterSlot =
            method.methodTypeSymbol().parameterList().stream()
                .mapToInt(type -> TypeKind.from(type).slotSize())
                .sum();
        surveyMethod(method, lastParameterSlot);
        surveySources(method, lastParameterSlot);
      }
    }
    while (!pendingHelpers.isEmpty()) {
      surveyMethod(pendingHelpers.remove(), /* lastParameterSlot= */ -1);
    }
    // A collection that starts empty may be filled before the constructor returns.
    readFields.forEach(field ->
        initializers.computeIfPresent(
            field, (_, found) -> found == Initializer.NONE ? found : Initializer.OTHER));
    classes.forEach((type, model) ->
        model.fields().stream()
            .filter(field ->
                field.attributes().stream().anyMatch(ConstantValueAttribute.class::isInstance))
            .forEach(field ->
                constantFields.add(type.descriptorString() + field.fieldName().stringValue())));
  }

  static List<Instruction> listInstructions(MethodModel method) {
    return method.code().stream()
        .flatMap(CodeModel::elementStream)
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
        .toList();
  }

  Initializer getInitializer(Field field) {
    return initializers.getOrDefault(getKey(field), Initializer.NONE);
  }

  /** Returns whether the compiler replaces every read of {@code field} by its value. */
  boolean isConstant(Field field) {
    return constantFields.contains(getKey(field));
  }

  /** Returns the parameters from which constructors compute the value of {@code field}. */
  Set<Parameter> getSources(Field field) {
    return sourcesByField.getOrDefault(getKey(field), Set.of());
  }

  boolean isForwarded(Parameter parameter) {
    return forwardedParameters.contains(parameter);
  }

  private static String getKey(Field field) {
    return field.getDeclaringClass().descriptorString() + field.getName();
  }

  /**
   * Takes the variables that are loaded since the previous statement as an assignment's input. A
   * compiler's null check looks like the end of a statement, so those since {@code this} count too.
   */
  private void surveySources(MethodModel constructor, int lastParameterSlot) {
    Map<Integer, Set<Parameter>> sourcesBySlot = new HashMap<>();
    for (int slot = 1; slot <= lastParameterSlot; slot++) {
      sourcesBySlot.put(slot, new HashSet<>(List.of(new Parameter(constructor, slot))));
    }
    Set<Parameter> loaded = new HashSet<>();
    Set<Parameter> loadedSinceThis = new HashSet<>();
    int uninitializedCount = 0;
    for (Instruction instruction : listInstructions(constructor)) {
      boolean endsStatement = true;
      switch (instruction) {
        case LoadInstruction load -> {
          loaded.addAll(sourcesBySlot.getOrDefault(load.slot(), Set.of()));
          loadedSinceThis.addAll(loaded);
          if (load.slot() == 0) {
            loadedSinceThis.clear();
          }
          endsStatement = false;
        }
        case StoreInstruction store ->
            sourcesBySlot.computeIfAbsent(store.slot(), _ -> new HashSet<>()).addAll(loaded);
        case FieldInstruction store when store.opcode() == Opcode.PUTFIELD -> {
          loaded.addAll(loadedSinceThis);
          sourcesByField.computeIfAbsent(resolveField(store), _ -> new HashSet<>()).addAll(loaded);
        }
        case InvokeInstruction call when call.name().equalsString(ConstantDescs.INIT_NAME) -> {
          endsStatement = uninitializedCount == 0;
          if (endsStatement) {
            forwardedParameters.addAll(loaded);
          } else {
            uninitializedCount--;
          }
        }
        case InvokeInstruction call ->
            endsStatement = call.typeSymbol().returnType().equals(ConstantDescs.CD_void);
        default -> {
          uninitializedCount += instruction.opcode() == Opcode.NEW ? 1 : 0;
          endsStatement = STATEMENT_ENDS.contains(instruction.opcode());
        }
      }
      if (endsStatement) {
        loaded.clear();
      }
    }
  }

  /**
   * Takes the instructions between an assignment and the last load of {@code this} as its
   * expression. If the expression itself loads {@code this}, that is only its tail, which can hide
   * a parameter but never adds one.
   *
   * @param lastParameterSlot the last slot whose value comes from the creator of the object, or -1
   */
  private void surveyMethod(MethodModel method, int lastParameterSlot) {
    List<Instruction> code = listInstructions(method);
    int start = 0;
    int uninitializedCount = 0;
    for (int index = 0; index < code.size(); index++) {
      switch (code.get(index)) {
        case LoadInstruction load when load.slot() == 0 -> start = index + 1;
        case FieldInstruction store when store.opcode() == Opcode.PUTFIELD ->
            initializers.merge(
                resolveField(store),
                classifyExpression(code.subList(start, index), lastParameterSlot),
                (first, second) -> Collections.max(List.of(first, second)));
        case FieldInstruction read when read.opcode() == Opcode.GETFIELD ->
            readFields.add(resolveField(read));
        case InvokeInstruction call when call.name().equalsString(ConstantDescs.INIT_NAME) -> {
          if (uninitializedCount > 0) {
            uninitializedCount--;
          } else if (!isForwarding(code.subList(0, index), lastParameterSlot)) {
            findMethods(ConstantDescs.INIT_NAME + call.type().stringValue())
                .filter(target -> target.parent().orElseThrow().thisClass().equals(call.owner()))
                .forEach(this::addHelper);
          }
        }
        case InvokeInstruction call ->
            findMethods(call.name().stringValue() + call.type().stringValue())
                .forEach(this::addHelper);
        case InvokeDynamicInstruction lambda -> {
          for (var argument : lambda.bootstrapArgs()) {
            if (argument instanceof DirectMethodHandleDesc target
                && isCalledLambda(lambda, target)) {
              findMethods(target.methodName() + target.lookupDescriptor()).forEach(this::addHelper);
            }
          }
        }
        case Instruction other -> uninitializedCount += other.opcode() == Opcode.NEW ? 1 : 0;
      }
    }
  }

  /** A follow-up event runs after the constructor, and each constructor has its own survey. */
  private static boolean isCalledLambda(
      InvokeDynamicInstruction lambda, DirectMethodHandleDesc target) {
    return !CodeSurvey.isMethodReference(lambda)
        && target.kind() != DirectMethodHandleDesc.Kind.CONSTRUCTOR;
  }

  /**
   * Returns whether the {@code arguments} of {@code this(...)} or {@code super(...)} add no value.
   */
  private static boolean isForwarding(List<Instruction> arguments, int lastParameterSlot) {
    Set<Integer> loadedSlots = new HashSet<>();
    return arguments.stream()
        .allMatch(instruction ->
            DEFAULT_VALUES.contains(instruction.opcode())
                || (instruction instanceof LoadInstruction load
                    && load.slot() <= lastParameterSlot
                    && loadedSlots.add(load.slot())));
  }

  private Stream<MethodModel> findMethods(String signature) {
    return methodsBySignature.getOrDefault(signature, List.of()).stream();
  }

  private void addHelper(MethodModel method) {
    if (helpers.add(method)) {
      pendingHelpers.add(method);
    }
  }

  /** Returns the key in {@link #initializers}. An instruction may name a subclass as the owner. */
  private String resolveField(FieldInstruction access) {
    String name = access.name().stringValue();
    ClassDesc owner = access.owner().asSymbol();
    for (ClassModel model = classes.get(owner);
        model != null
            && model.fields().stream().noneMatch(field -> field.fieldName().equalsString(name));
        model = classes.get(owner)) {
      owner = model.superclass().orElseThrow().asSymbol();
    }
    return owner.descriptorString() + name;
  }

  private static Initializer classifyExpression(
      List<Instruction> expression, int lastParameterSlot) {
    if ((expression.size() == 1 && DEFAULT_VALUES.contains(expression.getFirst().opcode()))
        || expression.stream()
            .anyMatch(instruction ->
                instruction instanceof LoadInstruction load && load.slot() <= lastParameterSlot)) {
      return Initializer.NONE;
    }
    if (expression.isEmpty()
        || !(expression.getLast() instanceof InvokeInstruction call)
        || !expression.stream().allMatch(InitializerSurvey::isPartOfEmptyCollection)) {
      return Initializer.OTHER;
    }
    return call.owner().asInternalName().startsWith("java/util/Tree")
        ? Initializer.EMPTY_TREE
        : Initializer.EMPTY_COLLECTION;
  }

  private static boolean isPartOfEmptyCollection(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call ->
          EMPTY_COLLECTION_CALLS
              .matcher(
                  call.owner().asInternalName()
                      + "."
                      + call.name().stringValue()
                      + call.type().stringValue())
              .matches();
      case ConstantInstruction _ -> true;
      default -> instruction.opcode() == Opcode.NEW || instruction.opcode() == Opcode.DUP;
    };
  }
}
