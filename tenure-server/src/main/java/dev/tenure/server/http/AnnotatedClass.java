package dev.tenure.server.http;

import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.MethodParameterInfo;
import java.lang.classfile.attribute.MethodParametersAttribute;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.classfile.attribute.RuntimeVisibleParameterAnnotationsAttribute;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields and annotations of an application's class and its supertypes. They come from the class
 * files, because reflection omits an annotation whose class the node lacks.
 */
final class AnnotatedClass {
  /** What an annotation is on. */
  enum Target {
    CLASS,
    FIELD,
    METHOD,
    /** Of a constructor or a static method. */
    PARAMETER
  }

  /**
   * One use of an annotation.
   *
   * @param targetName is empty for a parameter whose class file has no name for it
   */
  record Use(Annotation annotation, Target target, String targetName) {
    String getDescriptor() {
      return annotation.className().stringValue();
    }

    String getSimpleName() {
      return annotation.classSymbol().displayName();
    }

    /** Returns an element's text, that of each of its values for an array, or none if absent. */
    List<String> listValues(String elementName) {
      return annotation.elements().stream()
          .filter(element -> element.name().equalsString(elementName))
          .map(AnnotationElement::value)
          .flatMap(Use::formatValue)
          .toList();
    }

    boolean hasValue(String elementName, String value) {
      return listValues(elementName).contains(value);
    }

    private static Stream<String> formatValue(AnnotationValue value) {
      return switch (value) {
        case AnnotationValue.OfArray array -> array.values().stream().flatMap(Use::formatValue);
        case AnnotationValue.OfEnum constant -> Stream.of(constant.constantName().stringValue());
        case AnnotationValue.OfConstant constant -> Stream.of(constant.resolvedValue().toString());
        default -> Stream.of(value.toString());
      };
    }
  }

  private final Function<String, byte @Nullable []> classFileFinder;
  private final Set<String> fieldNames = new LinkedHashSet<>();
  private final List<Use> uses = new ArrayList<>();
  private final Set<String> publicFieldNames = new HashSet<>();
  private final List<MethodModel> instanceMethods = new ArrayList<>();
  private final Set<String> internalClassNames = new HashSet<>();
  private final boolean isAbstract;
  private final boolean isRecord;

  /** {@code classFileFinder} takes a binary name, and returns null outside the application. */
  AnnotatedClass(String className, Function<String, byte @Nullable []> classFileFinder) {
    this.classFileFinder = classFileFinder;
    ClassModel model = addClass(className);
    isRecord = model != null && model.findAttribute(Attributes.record()).isPresent();
    isAbstract = model == null || model.flags().has(AccessFlag.ABSTRACT);
  }

  /** Returns the names of the instance fields. */
  Set<String> getFieldNames() {
    return fieldNames;
  }

  List<Use> getUses() {
    return uses;
  }

  boolean isAbstract() {
    return isAbstract;
  }

  boolean isPublicField(String name) {
    return publicFieldNames.contains(name);
  }

  /** Returns the instance methods, without the constructors. */
  List<MethodModel> getInstanceMethods() {
    return instanceMethods;
  }

  /** Returns the fields that {@code methods} read, also through the instance methods they call. */
  Set<String> listReadFields(List<MethodModel> methods) {
    Set<String> fields = new HashSet<>();
    List<MethodModel> reached = new ArrayList<>(methods);
    for (int index = 0; index < reached.size(); index++) {
      for (CodeElement element :
          reached.get(index).code().map(CodeModel::elementList).orElse(List.of())) {
        if (element instanceof FieldInstruction access
            && access.opcode() == Opcode.GETFIELD
            && internalClassNames.contains(access.owner().asInternalName())) {
          fields.add(access.name().stringValue());
        } else if (element instanceof InvokeInstruction call
            && internalClassNames.contains(call.owner().asInternalName())) {
          instanceMethods.stream()
              .filter(method -> method.methodName().equalsString(call.name().stringValue()))
              .filter(method -> !reached.contains(method))
              .forEach(reached::add);
        }
      }
    }
    return fields;
  }

  boolean isRecord() {
    return isRecord;
  }

  private @Nullable ClassModel addClass(String className) {
    byte[] classFile = classFileFinder.apply(className);
    if (classFile == null) {
      return null;
    }
    ClassModel model = ClassFile.of().parse(classFile);
    Stream.concat(model.superclass().stream(), model.interfaces().stream())
        .forEach(supertype -> addClass(supertype.asInternalName().replace('/', '.')));
    internalClassNames.add(model.thisClass().asInternalName());
    addUses(model, Target.CLASS, className);
    for (FieldModel field : model.fields()) {
      addUses(field, Target.FIELD, field.fieldName().stringValue());
      if (!field.flags().has(AccessFlag.STATIC) && !field.flags().has(AccessFlag.SYNTHETIC)) {
        fieldNames.add(field.fieldName().stringValue());
        if (field.flags().has(AccessFlag.PUBLIC)) {
          publicFieldNames.add(field.fieldName().stringValue());
        }
      }
    }
    for (MethodModel method : model.methods()) {
      addUses(method, Target.METHOD, method.methodName().stringValue());
      if (method.flags().has(AccessFlag.STATIC) || method.methodName().equalsString("<init>")) {
        addParameterUses(method);
      } else {
        instanceMethods.add(method);
      }
    }
    return model;
  }

  private void addUses(AttributedElement element, Target target, String name) {
    element
        .findAttribute(Attributes.runtimeVisibleAnnotations())
        .map(RuntimeVisibleAnnotationsAttribute::annotations)
        .orElse(List.of())
        .forEach(annotation -> uses.add(new Use(annotation, target, name)));
  }

  private void addParameterUses(MethodModel method) {
    List<List<Annotation>> annotations =
        method
            .findAttribute(Attributes.runtimeVisibleParameterAnnotations())
            .map(RuntimeVisibleParameterAnnotationsAttribute::parameterAnnotations)
            .orElse(List.of());
    List<MethodParameterInfo> parameters =
        method
            .findAttribute(Attributes.methodParameters())
            .map(MethodParametersAttribute::parameters)
            .orElse(List.of());
    for (int index = 0; index < annotations.size(); index++) {
      String name =
          parameters.size() == annotations.size()
              ? parameters.get(index).name().map(Utf8Entry::stringValue).orElse("")
              : "";
      annotations.get(index).forEach(each -> uses.add(new Use(each, Target.PARAMETER, name)));
    }
  }
}
