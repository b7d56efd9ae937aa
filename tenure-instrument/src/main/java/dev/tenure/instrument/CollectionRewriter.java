package dev.tenure.instrument;

import dev.tenure.core.hook.CollectionHooks;
import dev.tenure.core.hook.NullTestHooks;
import dev.tenure.core.value.Projection;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Calls {@link CollectionHooks} where code could tell the runtime's collections from those that it
 * created: in class tests and {@code ==}. Also records the views that code might store.
 */
final class CollectionRewriter {
  /** The types for which a runtime collection and its plain class can answer differently. */
  private static final Pattern IMPLEMENTATION_TYPES =
      Pattern.compile(
          "java/util/(Abstract\\w+|Array(List|Deque)|Linked\\w+|(Hash|Tree|Sequenced)(Map|Set))");

  private static final Pattern COLLECTION_TYPES =
      Pattern.compile("java/util/(\\w*(Collection|List|Queue|Deque|Map|Set))");

  private static final Pattern COLLECTION_SUPERTYPES =
      Pattern.compile("java/(lang/(Object|Iterable|Cloneable)|io/Serializable|util/RandomAccess)");

  /** The library methods that copy the elements of their only argument, or test them. */
  private static final Set<String> COPYING_METHODS =
      Set.of(Bytecode.CONSTRUCTOR, "copyOf", "addAll", "putAll", "containsAll", "removeAll");

  private static final Map<String, Projection> PROJECTIONS_BY_METHOD = new HashMap<>();

  static {
    addMethods(Projection.KEYS, "keySet navigableKeySet");
    addMethods(Projection.VALUES, "values");
    addMethods(Projection.REVERSED, "reversed descendingMap descendingSet");
    addMethods(Projection.RANGE, "subList subMap subSet headMap headSet tailMap tailSet");
    addMethods(
        Projection.OTHER,
        "entrySet descendingKeySet sequencedKeySet sequencedValues sequencedEntrySet");
  }

  private final Set<AbstractInsnNode> viewCalls =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final IdentityAnalysis identityAnalysis;

  /** The type that is tested between each {@code ==} and the {@code equals} that decides for it. */
  private final Map<JumpInsnNode, String> shortcutTypes = new HashMap<>();

  /** Analyzes the code, into which no other pass may have inserted instructions yet. */
  CollectionRewriter(ClassHierarchy hierarchy, IdentityAnalysis identityAnalysis) {
    this.identityAnalysis = identityAnalysis;
    for (ClassNode node : hierarchy.getClasses()) {
      for (MethodNode method : node.methods) {
        for (AbstractInsnNode instruction : method.instructions) {
          if (instruction instanceof MethodInsnNode call && isViewCall(call) && !isConsumed(call)) {
            viewCalls.add(call);
          }
        }
        addShortcutTypes(node, method);
      }
    }
  }

  private void addShortcutTypes(ClassNode owner, MethodNode method) {
    List<JumpInsnNode> comparisons =
        Arrays.stream(method.instructions.toArray())
            .filter(identityAnalysis::mayCompareCopies)
            .map(JumpInsnNode.class::cast)
            .toList();
    if (comparisons.isEmpty() || !method.desc.endsWith(")Z")) {
      return;
    }
    @Nullable Frame<SourceValue>[] frames;
    try {
      frames = new Analyzer<>(new SourceInterpreter()).analyzeAndComputeMaxs(owner.name, method);
    } catch (AnalyzerException e) {
      throw new IllegalStateException(
          "IdentityAnalysis accepted the invalid method " + method.name, e);
    }
    for (JumpInsnNode comparison : comparisons) {
      shortcutTypes.computeIfAbsent(
          comparison, new ShortcutAnalysis(method.instructions, frames)::findShortcutType);
    }
  }

  private static void addMethods(Projection projection, String names) {
    Arrays.stream(names.split(" ")).forEach(name -> PROJECTIONS_BY_METHOD.put(name, projection));
  }

  private static boolean isViewCall(MethodInsnNode call) {
    return call.getOpcode() != Opcodes.INVOKESTATIC
        && PROJECTIONS_BY_METHOD.containsKey(call.name)
        && COLLECTION_TYPES.matcher(call.owner).matches();
  }

  /** Returns whether the next instruction uses the view up, as a loop over it or a copy does. */
  private static boolean isConsumed(MethodInsnNode call) {
    AbstractInsnNode next = call.getNext();
    while (next.getOpcode() < 0) {
      next = next.getNext();
    }
    if (!(next instanceof MethodInsnNode consumer) || !consumer.owner.startsWith("java/util/")) {
      return false;
    }
    int argumentCount = Type.getArgumentCount(consumer.desc);
    return argumentCount == 0
        ? consumer.getOpcode() != Opcodes.INVOKESTATIC && !isViewCall(consumer)
        : argumentCount == 1
            && COPYING_METHODS.contains(consumer.name)
            && COLLECTION_TYPES.matcher(consumer.owner).matches();
  }

  void rewriteClass(ClassNode node) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        switch (instruction) {
          case MethodInsnNode call -> rewriteCall(method, call);
          case TypeInsnNode test -> rewriteClassTest(method, test);
          case InvokeDynamicInsnNode call -> checkTypePatterns(method, call);
          case JumpInsnNode jump when identityAnalysis.mayCompareCopies(jump) ->
              checkComparison(method, jump);
          default -> {}
        }
      }
    }
  }

  private void checkComparison(MethodNode method, JumpInsnNode comparison) {
    String shortcutType = shortcutTypes.get(comparison);
    CodeBuilder code = new CodeBuilder().add(Opcodes.DUP2);
    if (shortcutType == null) {
      code.call(CollectionHooks.class, "checkComparison");
    } else {
      code.add(new LdcInsnNode(Type.getObjectType(shortcutType)))
          .call(CollectionHooks.class, "checkShortcut");
    }
    method.instructions.insertBefore(comparison, code.build());
  }

  private void rewriteCall(MethodNode method, MethodInsnNode call) {
    if (viewCalls.contains(call)) {
      recordView(method, call);
    } else if (call.name.equals("getClass") && call.desc.equals("()Ljava/lang/Class;")) {
      method.instructions.insert(call, callHook("getPlainClass").build());
      method.instructions.remove(call);
    }
  }

  /**
   * Copies the receiver beneath the call's arguments, and passes it to the hook with the result.
   */
  @SuppressWarnings("EnumOrdinal") // The hook runs in the same JVM.
  private static void recordView(MethodNode method, MethodInsnNode call) {
    Type[] argumentTypes = Type.getArgumentTypes(call.desc);
    int firstVariable = method.maxLocals;
    method.maxLocals += argumentTypes.length;
    CodeBuilder before = new CodeBuilder();
    for (int index = argumentTypes.length - 1; index >= 0; index--) {
      before.store(argumentTypes[index], firstVariable + index);
    }
    before.add(Opcodes.DUP);
    for (int index = 0; index < argumentTypes.length; index++) {
      before.load(argumentTypes[index], firstVariable + index);
    }
    method.instructions.insertBefore(call, before.build());
    CodeBuilder after =
        new CodeBuilder()
            .add(Opcodes.DUP_X1)
            .pushConstant(
                PROJECTIONS_BY_METHOD.getOrDefault(call.name, Projection.OTHER).ordinal());
    if (call.name.equals("subList")) {
      after.load(Type.INT_TYPE, firstVariable);
    } else {
      after.add(Opcodes.ICONST_0);
    }
    method.instructions.insert(call, after.call(CollectionHooks.class, "noteView").build());
  }

  private static void rewriteClassTest(MethodNode method, TypeInsnNode test) {
    Type type = Type.getObjectType(test.desc);
    if (test.getOpcode() == Opcodes.INSTANCEOF && COLLECTION_TYPES.matcher(test.desc).matches()) {
      method.instructions.insert(
          test,
          new CodeBuilder().pushConstant(type).call(CollectionHooks.class, "isInstance").build());
      method.instructions.remove(test);
    } else if (test.getOpcode() == Opcodes.INSTANCEOF
        && COLLECTION_SUPERTYPES.matcher(test.desc).matches()) {
      method.instructions.insertBefore(
          test, new CodeBuilder().call(NullTestHooks.class, "hideUnassigned").build());
    } else if (test.getOpcode() == Opcodes.CHECKCAST && isImplementationType(type)) {
      method.instructions.insertBefore(test, checkClassTest(new CodeBuilder(), type).build());
    }
  }

  /** The operands of a {@code switch} with patterns are the value and the index to start at. */
  private static void checkTypePatterns(MethodNode method, InvokeDynamicInsnNode call) {
    if (!call.bsm.getName().equals("typeSwitch")) {
      return;
    }
    for (Object label : call.bsmArgs) {
      if (label instanceof Type type && isImplementationType(type)) {
        CodeBuilder code = checkClassTest(new CodeBuilder().add(Opcodes.SWAP), type);
        method.instructions.insertBefore(call, code.add(Opcodes.SWAP).build());
      }
    }
  }

  private static boolean isImplementationType(Type type) {
    return IMPLEMENTATION_TYPES.matcher(type.getInternalName()).matches();
  }

  private static CodeBuilder checkClassTest(CodeBuilder code, Type type) {
    return code.add(Opcodes.DUP).pushConstant(type).call(CollectionHooks.class, "checkClassTest");
  }

  private static CodeBuilder callHook(String name) {
    return new CodeBuilder().call(CollectionHooks.class, name);
  }
}
