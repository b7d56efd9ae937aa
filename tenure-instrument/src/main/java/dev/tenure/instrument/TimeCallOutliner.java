package dev.tenure.instrument;

import java.util.HashMap;
import java.util.Map;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Moves the {@code java.time} calls of an oversized method into one bridge method per target, so
 * that {@link ZoneCallRewriter} adds no bytecode to the oversized method.
 */
final class TimeCallOutliner {
  private static final Map<Integer, Integer> HANDLE_TAGS_BY_OPCODE =
      Map.of(
          Opcodes.INVOKESTATIC, Opcodes.H_INVOKESTATIC,
          Opcodes.INVOKEVIRTUAL, Opcodes.H_INVOKEVIRTUAL,
          Opcodes.INVOKEINTERFACE, Opcodes.H_INVOKEINTERFACE);

  private TimeCallOutliner() {}

  static void outlineCalls(ClassNode owner, MethodNode method) {
    Map<Handle, Handle> bridgesByTarget = new HashMap<>();
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      Integer tag = HANDLE_TAGS_BY_OPCODE.get(instruction.getOpcode());
      if (tag != null
          && instruction instanceof MethodInsnNode call
          && call.owner.startsWith("java/time/")) {
        Handle bridge =
            bridgesByTarget.computeIfAbsent(
                new Handle(tag, call.owner, call.name, call.desc, call.itf),
                target -> MethodReferenceRewriter.addBridge(owner, call, target));
        method.instructions.set(
            call,
            new MethodInsnNode(
                Opcodes.INVOKESTATIC,
                bridge.getOwner(),
                bridge.getName(),
                bridge.getDesc(),
                bridge.isInterface()));
      }
    }
  }
}
