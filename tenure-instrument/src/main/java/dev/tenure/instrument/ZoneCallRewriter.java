package dev.tenure.instrument;

import dev.tenure.core.hook.ZoneHooks;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Passes each operand and result of a {@code java.time} call that can have a time zone to {@link
 * ZoneHooks}. A call counts as a use of the zone's rules unless it is known to read only fields.
 */
final class ZoneCallRewriter {
  private static final Pattern ZONED_TYPES =
      Pattern.compile(
          """
          (?x) java/time/( ZoneId | (chrono/Chrono)?ZonedDateTime | format/DateTimeFormatter
          | temporal/Temporal(Accessor|Adjuster)? )
          """);

  private static final Pattern CALLS_WITHOUT_RULES =
      Pattern.compile(
          """
          (?x) java/time/( ZoneId[.](getId|equals|hashCode|toString) | format/DateTimeFormatter[.]with\\w+
          | (chrono/Chrono)?ZonedDateTime[.](get\\w*|is\\w+|to\\w+|equals|hashCode|compareTo) )
          """);

  private final ClassHierarchy hierarchy;

  ZoneCallRewriter(ClassHierarchy hierarchy) {
    this.hierarchy = hierarchy;
  }

  void rewriteClass(ClassNode node) {
    for (MethodNode method : node.methods) {
      int firstVariable = method.maxLocals;
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call) {
          String owner =
              call.owner.startsWith("java/")
                  ? call.owner
                  : hierarchy.isApplicationClass(call.owner)
                      ? hierarchy.findLibraryOwner(call.owner, call.name, call.desc)
                      : null;
          if (owner != null && owner.startsWith("java/time/")) {
            rewriteCall(method, call, owner, firstVariable);
          }
        }
      }
    }
  }

  private static void rewriteCall(
      MethodNode method, MethodInsnNode call, String owner, int firstVariable) {
    boolean isZoneLookup =
        owner.matches("java/time/Zone(Id|Offset)")
            && call.name.matches("of|getAvailableZoneIds")
            && !call.desc.endsWith("ZoneOffset;");
    if (isZoneLookup) {
      CodeBuilder check =
          Type.getArgumentCount(call.desc) == 1
              ? passTopValue(new CodeBuilder(), "noteText")
              : new CodeBuilder().call(ZoneHooks.class, "noteAllIds");
      method.instructions.insertBefore(call, check.build());
    } else if (!CALLS_WITHOUT_RULES.matcher(owner + "." + call.name).matches()) {
      method.instructions.insertBefore(
          call, passOperands(method, call, owner, firstVariable).build());
      if (isZoned(Type.getReturnType(call.desc))) {
        method.instructions.insert(call, passTopValue(new CodeBuilder(), "noteValue").build());
      }
    }
  }

  /** Moves the arguments to variables and back, unless no operand can have a zone. */
  private static CodeBuilder passOperands(
      MethodNode method, MethodInsnNode call, String owner, int firstVariable) {
    CodeBuilder code = new CodeBuilder();
    List<Type> types = List.of(Type.getArgumentTypes(call.desc));
    boolean isOwnerZoned = isZoned(Type.getObjectType(owner));
    if (!isOwnerZoned && types.stream().noneMatch(ZoneCallRewriter::isZoned)) {
      return code;
    }
    int variable = firstVariable;
    for (Type type : types.reversed()) {
      if (isZoned(type)) {
        passTopValue(code, "noteValue");
      } else if (call.name.startsWith("parse") && type.equals(Type.getType(CharSequence.class))) {
        passTopValue(code, "noteText");
      }
      code.store(type, variable);
      variable += type.getSize();
    }
    method.maxLocals = Math.max(method.maxLocals, variable);
    if (isOwnerZoned && call.getOpcode() != Opcodes.INVOKESTATIC) {
      passTopValue(code, "noteValue");
    }
    for (Type type : types) {
      variable -= type.getSize();
      code.load(type, variable);
    }
    return code;
  }

  private static boolean isZoned(Type type) {
    return type.getSort() == Type.OBJECT && ZONED_TYPES.matcher(type.getInternalName()).matches();
  }

  private static CodeBuilder passTopValue(CodeBuilder code, String hookName) {
    return code.add(Opcodes.DUP).call(ZoneHooks.class, hookName);
  }
}
