package dev.tenure.core.deployment;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.List;

/** The methods that create and list an enum's constants without any code of the application. */
final class EnumStub {
  private static final String VALUES_NAME = "values";
  private static final MethodTypeDesc CONSTRUCTOR_TYPE =
      MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String, ConstantDescs.CD_int);

  private final ClassModel model;
  private final ClassDesc type;
  private final List<String> constantNames;

  EnumStub(ClassModel model) {
    this.model = model;
    this.type = model.thisClass().asSymbol();
    this.constantNames =
        model.fields().stream()
            .filter(field -> field.flags().has(AccessFlag.ENUM))
            .map(field -> field.fieldName().stringValue())
            .toList();
  }

  /** Returns false for the class of a constant's body. */
  static boolean isEnum(ClassModel model) {
    return model.superclass().orElseThrow().asSymbol().equals(ConstantDescs.CD_Enum);
  }

  /** Returns whether {@link #writeMethods} replaces {@code method} of an enum. */
  static boolean replacesMethod(MethodModel method) {
    String name = method.methodName().stringValue();
    return name.equals(ConstantDescs.INIT_NAME)
        || name.equals(ConstantDescs.CLASS_INIT_NAME)
        || (name.equals(VALUES_NAME) && method.methodTypeSymbol().parameterCount() == 0);
  }

  void writeMethods(ClassBuilder builder) {
    builder
        .withFlags(model.flags().flagsMask() & ~ClassFile.ACC_ABSTRACT)
        .withMethodBody(
            ConstantDescs.INIT_NAME,
            CONSTRUCTOR_TYPE,
            ClassFile.ACC_PRIVATE,
            EnumStub::writeConstructor)
        .withMethodBody(
            ConstantDescs.CLASS_INIT_NAME,
            ConstantDescs.MTD_void,
            ClassFile.ACC_STATIC,
            this::writeInitializer)
        .withMethodBody(
            VALUES_NAME,
            MethodTypeDesc.of(type.arrayType()),
            ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
            this::writeValues);
  }

  private static void writeConstructor(CodeBuilder code) {
    code.aload(0).aload(1).iload(2);
    code.invokespecial(ConstantDescs.CD_Enum, ConstantDescs.INIT_NAME, CONSTRUCTOR_TYPE).return_();
  }

  private void writeInitializer(CodeBuilder code) {
    for (int ordinal = 0; ordinal < constantNames.size(); ordinal++) {
      String name = constantNames.get(ordinal);
      code.new_(type).dup().loadConstant(name).loadConstant(ordinal);
      code.invokespecial(type, ConstantDescs.INIT_NAME, CONSTRUCTOR_TYPE)
          .putstatic(type, name, type);
    }
    code.return_();
  }

  private void writeValues(CodeBuilder code) {
    code.loadConstant(constantNames.size()).anewarray(type);
    for (int ordinal = 0; ordinal < constantNames.size(); ordinal++) {
      code.dup().loadConstant(ordinal).getstatic(type, constantNames.get(ordinal), type).aastore();
    }
    code.areturn();
  }
}
