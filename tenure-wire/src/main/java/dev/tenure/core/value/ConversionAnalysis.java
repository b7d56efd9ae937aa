package dev.tenure.core.value;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/**
 * Decides whether a client's constructor may <em>convert</em> an argument: change it other than by
 * a copy, a default for null, or a normalization of white space or letter case. Running the
 * constructor again cannot tell, since a discount above a threshold leaves its own output
 * unchanged.
 */
final class ConversionAnalysis {
  private static final Pattern NORMALIZING_METHODS =
      Pattern.compile(
          "java/lang/String[.](strip(Leading|Trailing)?|trim|to(Lower|Upper)Case)"
              + "|java/util/Objects[.]requireNonNull(Else)?"
              + "|java/util/Collections[.](unmodifiable|empty).*"
              + "|java/util/[A-Za-z]*(List|Set|Map|Deque)[.](copyOf|of|<init>)"
              + "|java/util/[A-Za-z]*(Collection|List|Set|Deque)[.]stream"
              + "|java/util/stream/Stream[.]toList"
              + "|(java/|\\[).*[.]clone");

  private static final Pattern MODIFYING_METHODS =
      Pattern.compile(
          "java/(util/[A-Za-z$]+|lang/System)[.](add|arraycopy|clear|compute|fill|merge|offer|poll|pop|push|put"
              + "|remove|replace|retain|reverse|rotate|set|shuffle|sort|swap)([A-Z].*)?");

  /** Contains the constructors that may convert an argument. */
  private static final ClassValue<List<Constructor<?>>> CONVERTING_CONSTRUCTORS =
      new ClassValue<>() {
        @Override
        protected List<Constructor<?>> computeValue(Class<?> type) {
          return Arrays.stream(type.getDeclaredConstructors())
              .filter(ConversionAnalysis::analyzeConstructor)
              .toList();
        }
      };

  private ConversionAnalysis() {}

  static boolean mayConvertArguments(Constructor<?> constructor) {
    return CONVERTING_CONSTRUCTORS.get(constructor.getDeclaringClass()).contains(constructor);
  }

  private static boolean analyzeConstructor(Constructor<?> constructor) {
    List<ReachableCode.MethodCode> methods = ReachableCode.of(constructor).getMethods();
    List<Class<?>> parameterTypes = List.of(constructor.getParameterTypes());
    int lastParameterSlot =
        parameterTypes.stream().mapToInt(type -> TypeKind.from(type).slotSize()).sum();
    boolean hasArrayParameter = parameterTypes.stream().anyMatch(Class::isArray);
    return methods.isEmpty()
        || hasConvertingAssignment(methods.getFirst().instructions(), lastParameterSlot)
        || methods.stream().anyMatch(method -> mayModifyInPlace(method, hasArrayParameter));
  }

  private static boolean hasConvertingAssignment(
      List<Instruction> instructions, int lastParameterSlot) {
    int startIndex = 0;
    for (int index = 0; index < instructions.size(); index++) {
      Instruction instruction = instructions.get(index);
      List<Instruction> expression = instructions.subList(startIndex, index);
      if (instruction instanceof StoreInstruction store) {
        if (store.slot() <= lastParameterSlot
            && !isNormalization(expression, slot -> slot == store.slot())) {
          return true;
        }
      } else if (instruction.opcode() == Opcode.PUTFIELD) {
        if (!isNormalization(expression, slot -> slot <= lastParameterSlot)) {
          return true;
        }
      } else if (instruction instanceof IncrementInstruction increment
          && increment.slot() <= lastParameterSlot) {
        return true;
      }
      if (endsStatement(instruction)) {
        startIndex = index + 1;
      }
    }
    return false;
  }

  private static boolean endsStatement(Instruction instruction) {
    if (instruction instanceof InvokeInstruction call) {
      return call.name().equalsString(ConstantDescs.INIT_NAME)
          ? call.owner().asInternalName().matches("java/lang/(Object|Record)")
          : call.type().stringValue().endsWith(")V");
    }
    return instruction instanceof StoreInstruction
        || List.of(Opcode.PUTFIELD, Opcode.POP, Opcode.POP2, Opcode.ATHROW)
            .contains(instruction.opcode());
  }

  private static boolean isNormalization(List<Instruction> expression, IntPredicate isSourceSlot) {
    boolean hasNullTest = expression.stream().anyMatch(ConversionAnalysis::isNullTest);
    return expression.stream()
            .anyMatch(instruction -> instruction instanceof LoadInstruction load && load.slot() > 0)
        && expression.stream()
            .allMatch(instruction ->
                switch (instruction) {
                  case LoadInstruction load -> load.slot() == 0 || isSourceSlot.test(load.slot());
                  case InvokeInstruction call -> matchesMethod(NORMALIZING_METHODS, call);
                  case BranchInstruction branch ->
                      branch.opcode() == Opcode.GOTO || isNullTest(branch);
                  case ConstantInstruction _ -> hasNullTest;
                  case FieldInstruction read ->
                      read.opcode() == Opcode.GETSTATIC
                          && (hasNullTest
                              || read.owner().asInternalName().equals("java/util/Locale"));
                  default ->
                      List.of(Opcode.NEW, Opcode.DUP, Opcode.CHECKCAST)
                          .contains(instruction.opcode());
                });
  }

  private static boolean isNullTest(Instruction instruction) {
    return instruction.opcode() == Opcode.IFNULL
        || instruction.opcode() == Opcode.IFNONNULL
        || (instruction instanceof InvokeInstruction call
            && call.name().stringValue().startsWith("requireNonNull"));
  }

  private static boolean mayModifyInPlace(
      ReachableCode.MethodCode method, boolean hasArrayParameter) {
    return !method.name().equals(ConstantDescs.CLASS_INIT_NAME)
        && method.instructions().stream()
            .anyMatch(instruction ->
                switch (instruction) {
                  case InvokeInstruction call -> matchesMethod(MODIFYING_METHODS, call);
                  // A call with variable arity stores references in a new array.
                  case ArrayStoreInstruction store ->
                      hasArrayParameter || store.opcode() != Opcode.AASTORE;
                  default ->
                      instruction.opcode() == Opcode.PUTFIELD
                          && !method.name().equals(ConstantDescs.INIT_NAME);
                });
  }

  private static boolean matchesMethod(Pattern pattern, InvokeInstruction call) {
    return pattern
        .matcher(call.owner().asInternalName() + "." + call.name().stringValue())
        .matches();
  }
}
