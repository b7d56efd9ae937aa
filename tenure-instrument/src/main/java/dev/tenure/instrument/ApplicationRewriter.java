package dev.tenure.instrument;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.tree.ClassNode;

/** Applies the rewriting passes to validated classes, in place, and writes the class files. */
final class ApplicationRewriter {
  private final ClassHierarchy hierarchy;
  private final ContextLayout layout;

  ApplicationRewriter(ClassHierarchy hierarchy, ContextLayout layout) {
    this.hierarchy = hierarchy;
    this.layout = layout;
  }

  /** Returns the class files by binary class name. */
  NavigableMap<String, byte[]> rewriteClasses() {
    IdentityAnalysis identityAnalysis = new IdentityAnalysis(hierarchy);
    hierarchy.getClasses().forEach(new ValueClassRewriter(identityAnalysis)::addTraits);
    // Method references come first, so that the later passes see their calls. Steps are counted
    // before any library call is replaced, and tags come last because they follow the operand
    // stack.
    hierarchy.getClasses().forEach(new MethodReferenceRewriter(hierarchy)::rewriteClass);
    CollectionRewriter collectionRewriter =
        new CollectionRewriter(hierarchy, layout, identityAnalysis);
    hierarchy.getClasses().forEach(new IdEqualityMarker(hierarchy, layout)::markClass);
    for (ClassNode node : hierarchy.getClasses()) {
      node.methods.forEach(method ->
          new StepRewriter(hierarchy, method)
              .rewriteMethod(ContextAccessRewriter.loadScope(layout, node, method)));
    }
    hierarchy.getClasses().forEach(collectionRewriter::rewriteClass);
    hierarchy.getClasses().forEach(new ZoneCallRewriter(hierarchy)::rewriteClass);
    hierarchy.getClasses().forEach(CurrencyCallRewriter::rewriteClass);
    hierarchy.getClasses().forEach(LibraryCallRewriter::rewriteClass);
    hierarchy.getClasses().forEach(new DeterminismRewriter(hierarchy)::rewriteClass);
    hierarchy.getClasses().forEach(new ContextAccessRewriter(hierarchy, layout)::rewriteClass);
    new MemberGenerator(hierarchy, layout).addMembers();
    hierarchy.getClasses().forEach(ValueClassRewriter::addRecordMembers);
    TagAnalysis tagAnalysis = new TagAnalysis(hierarchy, layout);
    tagAnalysis.analyzeApplication();
    NavigableMap<String, byte[]> classFiles = new TreeMap<>();
    for (ClassNode node : hierarchy.getClasses()) {
      node.methods.forEach(
          method -> new TagRewriter(tagAnalysis, layout, node, method).rewriteMethod());
      classFiles.put(Bytecode.getClassName(node.name), writeClass(node));
    }
    return classFiles;
  }

  private byte[] writeClass(ClassNode node) {
    ClassWriter writer =
        new ClassWriter(ClassWriter.COMPUTE_FRAMES) {
          @Override
          protected String getCommonSuperClass(String first, String second) {
            return hierarchy.findCommonSuperclass(first, second);
          }
        };
    node.accept(writer);
    try {
      return writer.toByteArray();
    } catch (MethodTooLargeException e) {
      throw new InvalidApplicationException(
          Bytecode.getClassName(node.name)
              + "."
              + e.getMethodName()
              + " exceeds 64 KiB of bytecode once rewritten; split it into smaller methods",
          e);
    }
  }
}
