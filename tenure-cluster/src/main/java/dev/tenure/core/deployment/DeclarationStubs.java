package dev.tenure.core.deployment;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes the code of a stored application, any of which can keep it from loading in a later
 * release. The result has the same declarations, and only serves to describe them.
 */
final class DeclarationStubs {
  private final Set<ClassDesc> applicationClasses;

  private DeclarationStubs(Set<String> classNames) {
    this.applicationClasses = classNames.stream().map(ClassDesc::of).collect(Collectors.toSet());
  }

  static CodeBundle createBundle(CodeBundle original) {
    Map<String, byte[]> classFiles = new TreeMap<>(original.extractClassFiles());
    DeclarationStubs stubs = new DeclarationStubs(classFiles.keySet());
    classFiles.replaceAll((_, classFile) -> stubs.replaceMethods(ClassFile.of().parse(classFile)));
    return CodeBundle.of(classFiles);
  }

  private byte[] replaceMethods(ClassModel type) {
    ClassTransform transform =
        (builder, element) -> {
          if (element instanceof MethodModel method) {
            builder.transformMethod(
                method,
                (methodBuilder, part) -> {
                  if (part instanceof CodeAttribute original) {
                    methodBuilder.withCode(code -> {
                      copyParameterNames(original, code);
                      writeStub(type, method, code);
                    });
                  } else {
                    methodBuilder.with(part);
                  }
                });
          } else {
            builder.with(element);
          }
        };
    if (EnumStub.isEnum(type)) {
      transform =
          transform
              .andThen(
                  ClassTransform.dropping(element ->
                      element instanceof MethodModel method && EnumStub.replacesMethod(method)))
              .andThen(ClassTransform.endHandler(new EnumStub(type)::writeMethods))
              .andThen(ClassTransform.endHandler(builder -> writeEnumReferences(type, builder)));
    }
    return ClassFile.of().transformClass(type, transform);
  }

  /** Keeps the references of the methods that {@link EnumStub} replaces, in one that never runs. */
  private void writeEnumReferences(ClassModel type, ClassBuilder builder) {
    builder.withMethodBody(
        "$referToClasses",
        ConstantDescs.MTD_void,
        ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC,
        code -> {
          writeReferences(type.methods().stream().filter(EnumStub::replacesMethod), code);
          code.return_();
        });
  }

  /** {@code javac -g} records the parameters as the variables whose scope starts at offset 0. */
  private static void copyParameterNames(CodeAttribute original, CodeBuilder code) {
    // VOID allocates no slot, and returns the first free one.
    int parameterSlotCount = code.allocateLocal(TypeKind.VOID);
    original.findAttributes(Attributes.localVariableTable()).stream()
        .flatMap(table -> table.localVariables().stream())
        .filter(variable -> variable.startPc() == 0 && variable.slot() < parameterSlotCount)
        .forEach(variable ->
            code.localVariable(
                variable.slot(),
                variable.name(),
                variable.type(),
                code.startLabel(),
                code.endLabel()));
  }

  private void writeStub(ClassModel type, MethodModel method, CodeBuilder code) {
    if (method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
      ClassDesc superclass = type.superclass().orElseThrow().asSymbol();
      code.aload(0).invokespecial(superclass, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void);
    }
    writeReferences(Stream.of(method), code);
    if (isInitializer(method)) {
      code.return_();
    } else {
      code.aconst_null().athrow();
    }
  }

  /** A class belongs to the application only while some code refers to it. */
  private void writeReferences(Stream<MethodModel> methods, CodeBuilder code) {
    methods
        .flatMap(method -> InitializerSurvey.listInstructions(method).stream())
        .flatMap(DeclarationStubs::findOwner)
        .filter(applicationClasses::contains)
        .distinct()
        .forEach(owner -> code.ldc(owner).pop());
  }

  private static Stream<ClassDesc> findOwner(Instruction instruction) {
    return switch (instruction) {
      case FieldInstruction access -> Stream.of(access.owner().asSymbol());
      case InvokeInstruction call -> Stream.of(call.owner().asSymbol());
      case InvokeDynamicInstruction call ->
          call.bootstrapArgs().stream()
              .flatMap(argument ->
                  argument instanceof DirectMethodHandleDesc handle
                      ? Stream.of(handle.owner())
                      : Stream.empty());
      default -> Stream.empty();
    };
  }

  private static boolean isInitializer(MethodModel method) {
    return method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
  }
}
