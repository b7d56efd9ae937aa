package dev.tenure.core.schema;

import dev.tenure.core.value.ClassFiles;
import java.lang.reflect.Executable;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodNode;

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
      slot += Type.getType(parameter.getType()).getSize();
    }
    return names;
  }

  private static Map<Integer, String> readLocalVariables(Executable executable) {
    MethodNode method = ClassFiles.findMethod(executable);
    Map<Integer, String> namesBySlot = new HashMap<>();
    if (method != null && method.localVariables != null) {
      method.localVariables.forEach(variable -> namesBySlot.put(variable.index, variable.name));
    }
    return namesBySlot;
  }
}
