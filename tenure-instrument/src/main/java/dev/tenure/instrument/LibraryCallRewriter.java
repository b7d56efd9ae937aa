package dev.tenure.instrument;

import dev.tenure.core.hook.ClassHooks;
import dev.tenure.core.hook.ContextLogger;
import dev.tenure.core.hook.CountedRegexes;
import dev.tenure.core.hook.CountedSearches;
import dev.tenure.core.hook.FixedLocale;
import dev.tenure.core.hook.LibraryHooks;
import dev.tenure.core.hook.OperandMeter;
import dev.tenure.core.hook.Replaces;
import java.lang.reflect.Method;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Redirects library calls to the methods that {@link Replaces} marks. A call that has an overload
 * with a further {@link Locale} or {@link Charset} uses the JVM's default, and so gets that of
 * {@link FixedLocale} as an argument.
 */
final class LibraryCallRewriter {
  /** By the owner, the name and the descriptor of the replacement. */
  private static final Map<String, Method> REPLACEMENTS = new HashMap<>();

  private static final Map<Class<?>, String> DEFAULT_FIELDS =
      Map.of(Locale.class, "LOCALE", Charset.class, "CHARSET");

  static {
    for (Class<?> type :
        List.of(
            ClassHooks.class,
            ContextLogger.class,
            ContextLogger.Slf4jFactory.class,
            CountedRegexes.class,
            CountedSearches.class,
            FixedLocale.class,
            LibraryHooks.class,
            OperandMeter.class)) {
      for (Method method : type.getDeclaredMethods()) {
        Replaces replaces = method.getAnnotation(Replaces.class);
        if (replaces != null) {
          REPLACEMENTS.put(
              Type.getInternalName(replaces.value())
                  + "."
                  + method.getName()
                  + Type.getMethodDescriptor(method),
              method);
        }
      }
    }
  }

  private LibraryCallRewriter() {}

  static void rewriteClass(ClassNode node) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call
            && (call.owner.startsWith("java/") || call.owner.startsWith("org/slf4j/"))) {
          rewriteCall(method, call);
        }
      }
    }
  }

  private static void rewriteCall(MethodNode method, MethodInsnNode call) {
    String staticDescriptor =
        call.getOpcode() == Opcodes.INVOKESTATIC
            ? call.desc
            : "(L" + call.owner + ";" + call.desc.substring(1);
    Method replacement = REPLACEMENTS.get(call.owner + "." + call.name + staticDescriptor);
    if (replacement != null) {
      String owner = Type.getInternalName(replacement.getDeclaringClass());
      method.instructions.set(
          call, new MethodInsnNode(Opcodes.INVOKESTATIC, owner, call.name, staticDescriptor));
      return;
    }
    DEFAULT_FIELDS.forEach((type, fieldName) -> {
      String descriptor = call.desc.replace(")", Type.getDescriptor(type) + ")");
      if (hasOverload(call, descriptor)) {
        method.instructions.insertBefore(
            call,
            new FieldInsnNode(
                Opcodes.GETSTATIC,
                Type.getInternalName(FixedLocale.class),
                fieldName,
                Type.getDescriptor(type)));
        call.desc = descriptor;
      }
    });
  }

  private static boolean hasOverload(MethodInsnNode call, String descriptor) {
    return ClassHierarchy.findLibraryClass(call.owner).stream()
        .flatMap(type ->
            call.name.equals(Bytecode.CONSTRUCTOR)
                ? Arrays.stream(type.getConstructors()).map(Type::getConstructorDescriptor)
                : Arrays.stream(type.getMethods())
                    .filter(overload -> overload.getName().equals(call.name))
                    .map(Type::getMethodDescriptor))
        .anyMatch(descriptor::equals);
  }
}
