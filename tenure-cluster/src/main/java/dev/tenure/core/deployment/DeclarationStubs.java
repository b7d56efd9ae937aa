package dev.tenure.core.deployment;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Removes the code that can keep a stored application from loading in a later release: long methods
 * and static initializers. The result has the same declarations, and only serves to describe them.
 */
final class DeclarationStubs {
  /** Rewriting does not make a shorter method exceed the JVM's limit of 64 KiB. */
  private static final int MAX_KEPT_CODE_BYTES = 8 << 10;

  private DeclarationStubs() {}

  static CodeBundle createBundle(CodeBundle original) {
    Map<String, byte[]> classFiles = new TreeMap<>(original.extractClassFiles());
    classFiles.replaceAll((_, classFile) -> replaceMethods(ClassFile.of().parse(classFile)));
    return CodeBundle.of(classFiles);
  }

  private static byte[] replaceMethods(ClassModel type) {
    return ClassFile.of()
        .transformClass(
            type,
            (builder, element) -> {
              if (element instanceof MethodModel method && needsStub(type, method)) {
                builder.transformMethod(
                    method,
                    (methodBuilder, part) -> {
                      if (part instanceof CodeAttribute) {
                        methodBuilder.withCode(code -> writeStub(type, method, code));
                      } else {
                        methodBuilder.with(part);
                      }
                    });
              } else {
                builder.with(element);
              }
            });
  }

  /** An enum needs its initializer, which creates the constants. */
  private static boolean needsStub(ClassModel type, MethodModel method) {
    return isInitializer(method)
        ? !type.flags().has(AccessFlag.ENUM)
        : method.code().orElse(null) instanceof CodeAttribute code
            && code.codeLength() > MAX_KEPT_CODE_BYTES;
  }

  private static void writeStub(ClassModel type, MethodModel method, CodeBuilder code) {
    if (method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
      ClassDesc superclass = type.superclass().orElseThrow().asSymbol();
      code.aload(0).invokespecial(superclass, ConstantDescs.INIT_NAME, ConstantDescs.MTD_void);
    }
    // A class belongs to the application only while some code refers to it.
    InitializerSurvey.listInstructions(method).stream()
        .flatMap(DeclarationStubs::findOwner)
        .map(ClassEntry::asSymbol)
        .distinct()
        .forEach(owner -> code.ldc(owner).pop());
    if (isInitializer(method)) {
      code.return_();
    } else {
      code.aconst_null().athrow();
    }
  }

  private static Stream<ClassEntry> findOwner(Instruction instruction) {
    return switch (instruction) {
      case FieldInstruction access -> Stream.of(access.owner());
      case InvokeInstruction call -> Stream.of(call.owner());
      default -> Stream.empty();
    };
  }

  private static boolean isInitializer(MethodModel method) {
    return method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
  }
}
