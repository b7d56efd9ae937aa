package dev.tenure.instrument;

import dev.tenure.core.refusal.RequiredRoles;
import dev.tenure.core.schema.AccessRule;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Derives the {@link AccessRule} of each public member of each context class, before rewriting.
 *
 * <p>Invocation is virtual, so a method has the restrictions of all its declarations. Those are the
 * ones that the JVM dispatches together: with the same name and parameter classes, or connected by
 * a bridge method. That holds for any compiler's treatment of generics.
 */
final class AccessAnalysis implements AccessRule.Source {
  /** The rules of one context class, by {@link #createSelector}. */
  private record ClassRules(AccessRule classRule, Map<String, AccessRule> rulesBySelector) {}

  private record Declaration(ClassNode owner, MethodNode method) {}

  private final Map<String, ClassRules> rulesByClassName = new HashMap<>();
  private final Set<String> problems = new TreeSet<>();

  AccessAnalysis(ClassHierarchy hierarchy, ContextLayout layout) {
    for (ClassNode node : hierarchy.getClasses()) {
      if (layout.isContext(node.name)) {
        rulesByClassName.put(node.name, analyzeClass(node, hierarchy));
      }
    }
  }

  @Override
  public AccessRule getRule(Class<?> contextClass, @Nullable Executable member) {
    ClassRules rules =
        Objects.requireNonNull(rulesByClassName.get(Type.getInternalName(contextClass)));
    String selector =
        switch (member) {
          case Method method -> createSelector(method.getName(), Type.getMethodDescriptor(method));
          case Constructor<?> constructor ->
              createSelector(Bytecode.CONSTRUCTOR, Type.getConstructorDescriptor(constructor));
          case null -> "";
        };
    return rules.rulesBySelector.getOrDefault(selector, rules.classRule);
  }

  /** Returns the annotations that cannot be evaluated, and so admit only the admin token. */
  List<String> listProblems() {
    return List.copyOf(problems);
  }

  private ClassRules analyzeClass(ClassNode node, ClassHierarchy hierarchy) {
    List<ClassNode> supertypes = hierarchy.getApplicationSupertypes(node.name);
    List<AccessAnnotations> classAnnotations = new ArrayList<>();
    boolean hasNearerRoles = false;
    for (ClassNode supertype : supertypes) {
      AccessAnnotations annotations = AccessAnnotations.ofClass(supertype, hierarchy);
      // A subclass's roles replace those of its superclasses, which precede all interfaces.
      if (!hasNearerRoles || Bytecode.hasFlag(supertype.access, Opcodes.ACC_INTERFACE)) {
        classAnnotations.add(annotations);
        hasNearerRoles |= annotations.hasRoles();
      }
    }
    Map<String, AccessRule> rules = new HashMap<>();
    groupDeclarations(node, supertypes)
        .forEach((selector, declarations) ->
            rules.put(selector, createRule(declarations, classAnnotations, hierarchy)));
    return new ClassRules(new AccessRule(false, combineRoles(classAnnotations)), rules);
  }

  private AccessRule createRule(
      List<Declaration> declarations,
      List<AccessAnnotations> classAnnotations,
      ClassHierarchy hierarchy) {
    List<AccessAnnotations> own =
        declarations.stream()
            .map(each -> AccessAnnotations.ofMethod(each.owner, each.method, hierarchy))
            .toList();
    List<AccessAnnotations> effective = classAnnotations;
    if (own.stream().anyMatch(AccessAnnotations::hasRoles)) {
      effective = own;
    } else if (own.getFirst().permitsAll()) {
      effective = classAnnotations.stream().filter(AccessAnnotations::hasTenureRoles).toList();
    }
    return new AccessRule(
        own.stream().anyMatch(AccessAnnotations::isInternal), combineRoles(effective));
  }

  private RequiredRoles combineRoles(List<AccessAnnotations> annotations) {
    annotations.forEach(each -> problems.addAll(each.getProblems()));
    return new RequiredRoles(
        annotations.stream().flatMap(each -> each.getRoleLists().stream()).distinct().toList());
  }

  /** Returns the declarations of each selector, with the nearest one that is no bridge first. */
  private static Map<String, List<Declaration>> groupDeclarations(
      ClassNode node, List<ClassNode> supertypes) {
    List<Declaration> declarations = new ArrayList<>();
    List<Declaration> bridges = new ArrayList<>();
    Map<String, Set<String>> groupsBySelector = new HashMap<>();
    for (ClassNode supertype : supertypes) {
      for (MethodNode method : supertype.methods) {
        if (Bytecode.hasFlag(method.access, Opcodes.ACC_PUBLIC)
            && !Bytecode.hasFlag(method.access, Opcodes.ACC_STATIC)
            && (supertype.name.equals(node.name) || !method.name.equals(Bytecode.CONSTRUCTOR))) {
          boolean isBridge = Bytecode.hasFlag(method.access, Opcodes.ACC_BRIDGE);
          (isBridge ? bridges : declarations).add(new Declaration(supertype, method));
          groupsBySelector.computeIfAbsent(
              createSelector(method.name, method.desc), key -> new LinkedHashSet<>(Set.of(key)));
        }
      }
    }
    bridges.forEach(bridge -> mergeWithTarget(bridge.method, supertypes, groupsBySelector));
    declarations.addAll(bridges);
    Map<String, List<Declaration>> declarationsBySelector = new HashMap<>();
    for (Declaration declaration : declarations) {
      for (String selector : getGroup(declaration.method, groupsBySelector)) {
        declarationsBySelector.computeIfAbsent(selector, _ -> new ArrayList<>()).add(declaration);
      }
    }
    return declarationsBySelector;
  }

  private static void mergeWithTarget(
      MethodNode bridge, List<ClassNode> supertypes, Map<String, Set<String>> groupsBySelector) {
    Set<String> group = getGroup(bridge, groupsBySelector);
    for (AbstractInsnNode instruction : bridge.instructions) {
      if (instruction instanceof MethodInsnNode call
          && supertypes.stream().anyMatch(supertype -> supertype.name.equals(call.owner))) {
        group.addAll(groupsBySelector.getOrDefault(createSelector(call.name, call.desc), Set.of()));
      }
    }
    group.forEach(selector -> groupsBySelector.put(selector, group));
  }

  private static Set<String> getGroup(
      MethodNode method, Map<String, Set<String>> groupsBySelector) {
    return Objects.requireNonNull(groupsBySelector.get(createSelector(method.name, method.desc)));
  }

  /** Returns the name and the descriptor without its result type. */
  private static String createSelector(String name, String descriptor) {
    return name + descriptor.substring(0, descriptor.indexOf(')'));
  }
}
