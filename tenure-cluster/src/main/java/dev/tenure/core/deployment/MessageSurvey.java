package dev.tenure.core.deployment;

import dev.tenure.Tenure;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the types of the values that an application publishes, each from the instruction that
 * yields it. Whatever it cannot classify counts as {@code Object}.
 */
final class MessageSurvey {
  private static final String TENURE_NAME = Tenure.class.getName().replace('.', '/');

  private final Set<ClassDesc> messageTypes = new HashSet<>();

  MessageSurvey(List<ClassModel> models) {
    for (ClassModel model : models) {
      boolean isPublisher = false;
      for (var entry : model.constantPool()) {
        isPublisher |= entry instanceof MemberRefEntry member && isPublish(member);
        if (entry instanceof MethodHandleEntry handle && isPublish(handle.reference())) {
          messageTypes.add(ConstantDescs.CD_Object);
        }
      }
      if (isPublisher) {
        model
            .methods()
            .forEach(method -> method.code().ifPresent(code -> surveyCode(method, code)));
      }
    }
  }

  Set<ClassDesc> getMessageTypes() {
    return messageTypes;
  }

  private static boolean isPublish(MemberRefEntry member) {
    return member.name().equalsString("publish") && member.owner().name().equalsString(TENURE_NAME);
  }

  private void surveyCode(MethodModel method, CodeModel code) {
    Map<Integer, List<ClassDesc>> typesBySlot = listParameterTypes(method);
    Set<Integer> publishedSlots = new HashSet<>();
    Instruction previous = null;
    for (CodeElement element : code) {
      if (element instanceof StoreInstruction store && store.typeKind() == TypeKind.REFERENCE) {
        typesBySlot
            .computeIfAbsent(store.slot(), _ -> new ArrayList<>())
            .add(inferResultType(previous));
      } else if (element instanceof InvokeInstruction call && isPublish(call.method())) {
        if (previous instanceof LoadInstruction load) {
          publishedSlots.add(load.slot());
        } else {
          messageTypes.add(inferResultType(previous));
        }
      }
      // Another branch can reach a label with another value.
      if (element instanceof Instruction || element instanceof LabelTarget) {
        previous = element instanceof Instruction instruction ? instruction : null;
      }
    }
    publishedSlots.forEach(slot ->
        messageTypes.addAll(typesBySlot.getOrDefault(slot, List.of(ConstantDescs.CD_Object))));
  }

  private static Map<Integer, List<ClassDesc>> listParameterTypes(MethodModel method) {
    List<ClassDesc> types = new ArrayList<>(method.methodTypeSymbol().parameterList());
    if (!method.flags().has(AccessFlag.STATIC)) {
      types.addFirst(method.parent().orElseThrow().thisClass().asSymbol());
    }
    Map<Integer, List<ClassDesc>> typesBySlot = new HashMap<>();
    int slot = 0;
    for (ClassDesc type : types) {
      typesBySlot.put(slot, new ArrayList<>(List.of(type)));
      slot += TypeKind.from(type).slotSize();
    }
    return typesBySlot;
  }

  private static ClassDesc inferResultType(@Nullable Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call when call.name().equalsString(ConstantDescs.INIT_NAME) ->
          call.owner().asSymbol();
      case InvokeInstruction call -> call.typeSymbol().returnType();
      case InvokeDynamicInstruction call -> call.typeSymbol().returnType();
      case FieldInstruction read -> read.typeSymbol();
      case TypeCheckInstruction cast -> cast.type().asSymbol();
      case ConstantInstruction constant when constant.constantValue() instanceof String ->
          ConstantDescs.CD_String;
      case null, default -> ConstantDescs.CD_Object;
    };
  }
}
