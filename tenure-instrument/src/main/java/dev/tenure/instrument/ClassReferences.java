package dev.tenure.instrument;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.MethodRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Collects the internal names of the classes that code uses. Being nested together is not a use.
 */
final class ClassReferences extends Remapper {
  private final Set<String> names = new LinkedHashSet<>();

  private ClassReferences() {
    super(Opcodes.ASM9);
  }

  static Set<String> ofClass(ClassNode node) {
    ClassReferences references = new ClassReferences();
    node.accept(
        new ClassRemapper(Opcodes.ASM9, new ClassNode(), references) {
          @Override
          public void visitInnerClass(
              String name, String outerName, String innerName, int access) {}

          @Override
          public void visitOuterClass(String owner, String name, String descriptor) {}

          @Override
          public void visitNestHost(String nestHost) {}

          @Override
          public void visitNestMember(String nestMember) {}
        });
    return references.names;
  }

  /** Returns what the JVM needs to reflect on, verify and run {@code method}. */
  static Set<String> ofMethod(MethodNode method) {
    ClassReferences references = new ClassReferences();
    references.addDeclaration(method);
    MethodRemapper visitor = new MethodRemapper(null, references);
    method.tryCatchBlocks.forEach(block -> references.mapType(block.type));
    method.instructions.accept(visitor);
    return references.names;
  }

  /**
   * Returns the types in the declarations of {@code node}, its fields and its constructors.
   *
   * @param includesMethods whether to add those of the other methods, and the annotations
   */
  static Set<String> ofDeclarations(ClassNode node, boolean includesMethods) {
    ClassReferences references = new ClassReferences();
    references.names.addAll(ClassHierarchy.getDirectSupertypes(node));
    references.mapSignature(node.signature, false);
    if (node.permittedSubclasses != null) {
      references.names.addAll(node.permittedSubclasses);
    }
    for (FieldNode field : node.fields) {
      references.addSignature(field.desc, field.signature);
      references.addAnnotations(includesMethods ? field.visibleAnnotations : null);
    }
    for (MethodNode method : node.methods) {
      if (includesMethods || method.name.equals(Bytecode.CONSTRUCTOR)) {
        references.addDeclaration(method);
        references.addAnnotations(includesMethods ? method.visibleAnnotations : null);
      }
    }
    references.addAnnotations(includesMethods ? node.visibleAnnotations : null);
    return references.names;
  }

  /** Returns the types of a field or method, with their type arguments. */
  static Set<String> ofSignature(String descriptor, @Nullable String signature) {
    ClassReferences references = new ClassReferences();
    references.addSignature(descriptor, signature);
    return references.names;
  }

  @Override
  public String map(String internalName) {
    names.add(internalName);
    return internalName;
  }

  private void addDeclaration(MethodNode method) {
    addSignature(method.desc, method.signature);
    names.addAll(method.exceptions);
  }

  private void addSignature(String descriptor, @Nullable String signature) {
    boolean isField = !descriptor.startsWith("(");
    mapDesc(descriptor);
    mapSignature(signature, isField);
  }

  private void addAnnotations(@Nullable Iterable<AnnotationNode> annotations) {
    if (annotations != null) {
      annotations.forEach(annotation -> mapDesc(annotation.desc));
    }
  }
}
