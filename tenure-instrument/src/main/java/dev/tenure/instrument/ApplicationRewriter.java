package dev.tenure.instrument;

import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Applies the rewriting passes to validated classes, in place, and writes the class files. */
final class ApplicationRewriter {
  /** Identifies a method by the internal name of its class. */
  record MethodName(String owner, String name, String descriptor) {}

  private final Selection selection;
  private final ClassHierarchy hierarchy;
  private final ContextLayout layout;

  /** The methods that exceeded 64 KiB in an earlier attempt. */
  private final Set<MethodName> oversizedMethods;

  ApplicationRewriter(Selection selection, Set<MethodName> oversizedMethods) {
    this.oversizedMethods = oversizedMethods;
    this.selection = selection;
    this.hierarchy = selection.hierarchy();
    this.layout = selection.layout();
  }

  /** Returns the class files by binary class name, or throws {@link MethodTooLargeException}. */
  NavigableMap<String, byte[]> rewriteClasses() {
    LinkedListMarker.markFields(hierarchy, layout);
    IdentityAnalysis identityAnalysis = new IdentityAnalysis(hierarchy, selection.reachability());
    ValueClassRewriter valueClassRewriter = new ValueClassRewriter(identityAnalysis);
    hierarchy
        .getClasses()
        .forEach(node ->
            valueClassRewriter.addTraits(node, selection.reachability().isSelectable(node)));
    // Method references come first, so that the later passes see their calls. Steps are counted
    // before any library call is replaced, and tags come last because they follow the operand
    // stack.
    hierarchy.getClasses().forEach(new MethodReferenceRewriter(hierarchy)::rewriteClass);
    CollectionRewriter collectionRewriter = new CollectionRewriter(hierarchy, identityAnalysis);
    NullTestRewriter nullTestRewriter = new NullTestRewriter(hierarchy, layout);
    hierarchy.getClasses().forEach(new IdEqualityMarker(hierarchy, layout)::markClass);
    for (ClassNode node : hierarchy.getClasses()) {
      node.methods.forEach(method ->
          new StepRewriter(hierarchy, method, isOversized(node, method))
              .rewriteMethod(ContextAccessRewriter.loadScope(layout, node, method)));
    }
    hierarchy.getClasses().forEach(nullTestRewriter::rewriteClass);
    hierarchy.getClasses().forEach(collectionRewriter::rewriteClass);
    hierarchy.getClasses().forEach(valueClassRewriter::rewriteComparisons);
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
      if (selection.isPruned()) {
        node.methods.forEach(
            method -> new WriteBarrierRewriter(hierarchy, node, method).rewriteMethod());
      }
      selection.repository().insertCoverageProbes(node);
      classFiles.put(Bytecode.getClassName(node.name), writeClass(node));
    }
    return classFiles;
  }

  private boolean isOversized(ClassNode node, MethodNode method) {
    return oversizedMethods.contains(new MethodName(node.name, method.name, method.desc));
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
    return writer.toByteArray();
  }
}
