package dev.tenure.instrument;

import dev.tenure.Internal;
import dev.tenure.RolesAllowed;
import dev.tenure.core.schema.CallerNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The restrictions that one class or method declares, by the annotations of Tenure, Jakarta or
 * Spring Security, directly or as meta-annotations. They come from the class file, because
 * reflection omits an annotation whose class the node lacks.
 */
final class AccessAnnotations {
  private static final String TENURE_ROLES = Type.getDescriptor(RolesAllowed.class);
  private static final String TENURE_INTERNAL = Type.getDescriptor(Internal.class);
  private static final String JAKARTA = "L(jakarta|javax)/annotation/security/";
  private static final String SPRING = "Lorg/springframework/security/access/";
  private static final Pattern ROLE_LISTS =
      Pattern.compile(JAKARTA + "(RolesAllowed|DenyAll);|" + SPRING + "annotation/Secured;");
  private static final Pattern PERMIT_ALL = Pattern.compile(JAKARTA + "PermitAll;");
  private static final Pattern EXPRESSIONS =
      Pattern.compile(SPRING + "prepost/(Pre|Post)(Authorize|Filter);");

  private final String elementName;
  private final ClassHierarchy hierarchy;
  private final Set<String> visitedDescriptors = new HashSet<>();
  private final List<List<String>> roleLists = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private boolean isInternal;
  private boolean hasTenureRoles;
  private boolean permitsAll;

  private AccessAnnotations(String elementName, ClassHierarchy hierarchy) {
    this.elementName = elementName;
    this.hierarchy = hierarchy;
  }

  static AccessAnnotations ofClass(ClassNode node, ClassHierarchy hierarchy) {
    AccessAnnotations result = new AccessAnnotations(Bytecode.getClassName(node.name), hierarchy);
    result.addAnnotations(node.visibleAnnotations);
    return result;
  }

  static AccessAnnotations ofMethod(ClassNode owner, MethodNode method, ClassHierarchy hierarchy) {
    AccessAnnotations result =
        new AccessAnnotations(Bytecode.getClassName(owner.name) + "." + method.name, hierarchy);
    result.isInternal = KotlinVisibility.isInternal(owner, method);
    result.addAnnotations(method.visibleAnnotations);
    return result;
  }

  List<List<String>> getRoleLists() {
    return roleLists;
  }

  List<String> getProblems() {
    return problems;
  }

  boolean isInternal() {
    return isInternal;
  }

  boolean hasRoles() {
    return !roleLists.isEmpty();
  }

  /** Returns whether it has Tenure's own {@link RolesAllowed}, which no {@code PermitAll} lifts. */
  boolean hasTenureRoles() {
    return hasTenureRoles;
  }

  boolean permitsAll() {
    return permitsAll;
  }

  private void addAnnotations(@Nullable List<AnnotationNode> annotations) {
    if (annotations != null) {
      annotations.forEach(this::addAnnotation);
    }
  }

  private void addAnnotation(AnnotationNode annotation) {
    String descriptor = annotation.desc;
    String typeName = Type.getType(descriptor).getInternalName();
    if (descriptor.equals(TENURE_INTERNAL)) {
      isInternal = true;
    } else if (descriptor.equals(TENURE_ROLES) || ROLE_LISTS.matcher(descriptor).matches()) {
      hasTenureRoles |= descriptor.equals(TENURE_ROLES);
      addRoles(annotation);
    } else if (PERMIT_ALL.matcher(descriptor).matches()) {
      permitsAll = true;
    } else if (EXPRESSIONS.matcher(descriptor).matches()) {
      roleLists.add(List.of());
      problems.add(
          "%s has @%s, whose expression a node cannot evaluate; use dev.tenure.RolesAllowed"
              .formatted(elementName, Bytecode.getClassName(typeName)));
    } else if (hierarchy.isApplicationClass(typeName) && visitedDescriptors.add(descriptor)) {
      addAnnotations(hierarchy.getSuperclassChain(typeName).getFirst().visibleAnnotations);
    }
  }

  private void addRoles(AnnotationNode annotation) {
    List<String> roles =
        annotation.values != null && annotation.values.getLast() instanceof List<?> values
            ? values.stream().map(String::valueOf).toList()
            : List.of();
    roleLists.add(roles);
    try {
      roles.forEach(CallerNames::requireValidName);
    } catch (IllegalArgumentException e) {
      problems.add(elementName + " names an invalid role: " + e.getMessage());
    }
  }
}
