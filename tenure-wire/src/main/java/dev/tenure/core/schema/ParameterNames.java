package dev.tenure.core.schema;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the parameter names that {@code javac -parameters} or {@code javac -g} has recorded. */
final class ParameterNames {
  private ParameterNames() {}

  /** Returns the names for an instance method or constructor, or none if its class lacks them. */
  static List<String> listNames(Executable executable) {
    Parameter[] parameters = executable.getParameters();
    if (Arrays.stream(parameters).allMatch(Parameter::isNamePresent)) {
      return Arrays.stream(parameters).map(Parameter::getName).toList();
    }
    Map<Integer, String> namesBySlot = readLocalVariables(executable);
    List<String> names = new ArrayList<>();
    int slot = 1;
    for (Parameter parameter : parameters) {
      String name = namesBySlot.get(slot);
      if (name == null) {
        return List.of();
      }
      names.add(name);
      slot += TypeKind.from(parameter.getType()).slotSize();
    }
    return names;
  }

  private static Map<Integer, String> readLocalVariables(Executable executable) {
    Class<?> owner = executable.getDeclaringClass();
    String name = executable instanceof Method ? executable.getName() : ConstantDescs.INIT_NAME;
    String descriptor =
        MethodType.methodType(
                executable instanceof Method method ? method.getReturnType() : void.class,
                executable.getParameterTypes())
            .descriptorString();
    Map<Integer, String> namesBySlot = new HashMap<>();
    try (InputStream classFile =
        owner.getResourceAsStream("/" + owner.getName().replace('.', '/') + ".class")) {
      if (classFile != null) {
        ClassFile.of().parse(classFile.readAllBytes()).methods().stream()
            .filter(method ->
                method.methodName().equalsString(name)
                    && method.methodType().equalsString(descriptor))
            .flatMap(method -> method.code().stream())
            .flatMap(CodeModel::elementStream)
            .filter(LocalVariable.class::isInstance)
            .map(LocalVariable.class::cast)
            .forEach(variable -> namesBySlot.put(variable.slot(), variable.name().stringValue()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class file of " + owner.getName(), e);
    }
    return namesBySlot;
  }
}
