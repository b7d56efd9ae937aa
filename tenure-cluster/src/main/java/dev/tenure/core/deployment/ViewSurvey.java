package dev.tenure.core.deployment;

import dev.tenure.core.schema.FieldKind;
import dev.tenure.core.schema.FieldModel;
import dev.tenure.core.value.ValueType;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the fields that may hold a view of another field, and then store no element of their own.
 * Whatever it cannot classify counts as a view.
 */
final class ViewSurvey {
  /** The names and descriptors of the methods whose result can be stored as a view. */
  private static final Pattern VIEW_METHODS =
      Pattern.compile(
          "(unmodifiable.*|.*[kK]eySet|.*[vV]alues|reversed|descending.*)\\(.*\\)Ljava/util/(?!Comparator).*");

  private static final Pattern COPYING_CALLS =
      Pattern.compile(".*\\.<init>|java/util/.*\\.(of|copyOf|toList|empty\\w+)");

  /** The fields to which some instruction assigns something other than a new collection. */
  private final Set<String> candidateNames = new HashSet<>();

  private boolean createsViews;

  ViewSurvey(List<ClassModel> models) {
    for (ClassModel model : models) {
      for (var entry : model.constantPool()) {
        createsViews |=
            entry instanceof MemberRefEntry member
                && VIEW_METHODS
                    .matcher(member.name().stringValue() + member.type().stringValue())
                    .matches();
      }
      model.methods().forEach(method -> method.code().ifPresent(this::surveyAssignments));
    }
  }

  /** Returns whether {@code field} may hold a view of {@code sibling}. */
  boolean mayBeViewOf(FieldModel field, FieldModel sibling) {
    ValueType source = sibling.getCodec().getType();
    if (!createsViews
        || !candidateNames.contains(field.getName())
        || field.getKind() != FieldKind.COLLECTION
        || field.getId() == sibling.getId()
        || !(areRelated(source.rawClass(), Collection.class)
            || areRelated(source.rawClass(), Map.class))) {
      return false;
    }
    Class<?> elementClass = field.getCodec().getType().getArgument(0).rawClass();
    return source.arguments().isEmpty()
        || source.arguments().stream()
            .anyMatch(argument -> areRelated(argument.rawClass(), elementClass));
  }

  private void surveyAssignments(CodeModel code) {
    boolean isNewValue = false;
    for (CodeElement element : code) {
      if (element instanceof FieldInstruction store
          && store.opcode() == Opcode.PUTFIELD
          && !isNewValue) {
        candidateNames.add(store.name().stringValue());
      }
      // Another branch can reach a label with another value.
      if (element instanceof Instruction || element instanceof LabelTarget) {
        isNewValue = element instanceof Instruction instruction && yieldsNewValue(instruction);
      }
    }
  }

  private static boolean yieldsNewValue(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        ? COPYING_CALLS
            .matcher(call.owner().asInternalName() + "." + call.name().stringValue())
            .matches()
        : instruction.opcode() == Opcode.ACONST_NULL;
  }

  private static boolean areRelated(Class<?> first, Class<?> second) {
    return first.isAssignableFrom(second) || second.isAssignableFrom(first);
  }
}
