package dev.tenure.instrument;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jacoco.core.internal.data.CRC64;
import org.jacoco.core.internal.flow.IFrame;
import org.jacoco.core.internal.flow.IProbeIdGenerator;
import org.jacoco.core.internal.flow.LabelFlowAnalyzer;
import org.jacoco.core.internal.flow.LabelInfo;
import org.jacoco.core.internal.flow.MethodProbesAdapter;
import org.jacoco.core.internal.flow.MethodProbesVisitor;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/**
 * Makes one rewritten class report coverage as its original class file.
 *
 * <p>JaCoCo identifies a class by a checksum of its file, and a probe by its position in it, so the
 * agent's own probes in a rewritten class would match no report. The positions are found before the
 * class is rewritten, and the probes are inserted afterwards, so that no analysis sees them.
 */
final class CoverageRewriter implements IProbeIdGenerator {
  /** A probe that runs before {@code instruction}. */
  private record Probe(int id, MethodNode method, AbstractInsnNode instruction) {}

  /** A probe that runs only on a jump to {@code entry}, which continues at {@code target}. */
  private record BranchProbe(int id, MethodNode method, LabelNode entry, LabelNode target) {}

  private final List<Probe> probes = new ArrayList<>();
  private final List<BranchProbe> branchProbes = new ArrayList<>();
  private final int classIndex;
  private int probeCount;

  /** Finds the probes of {@code node}, which must be the unchanged content of {@code classFile}. */
  CoverageRewriter(Object agent, ClassNode node, byte[] classFile) {
    node.methods.forEach(method -> new ProbeFinder(method).findProbes());
    classIndex =
        CoverageProbes.registerClass(agent, CRC64.classId(classFile), node.name, probeCount);
  }

  @Override
  public int nextId() {
    return probeCount++;
  }

  /** Inserts the probes, after all other rewriting. */
  void insertProbes() {
    for (Probe probe : probes) {
      probe.method.instructions.insertBefore(probe.instruction, hitProbe(probe.id).build());
    }
    for (BranchProbe probe : branchProbes) {
      // Code that falls through to the entry has not taken the branch.
      probe.method.instructions.insertBefore(
          probe.entry, new JumpInsnNode(Opcodes.GOTO, probe.target));
      probe.method.instructions.insert(probe.entry, hitProbe(probe.id).build());
    }
  }

  private CodeBuilder hitProbe(int id) {
    return new CodeBuilder()
        .pushConstant(classIndex)
        .pushConstant(id)
        .call(CoverageProbes.class, "hitProbe");
  }

  /** Receives the probes of one method from JaCoCo. */
  private final class ProbeFinder extends MethodProbesVisitor {
    private final MethodNode method;
    private final List<BranchProbe> branches = new ArrayList<>();
    private @Nullable AbstractInsnNode current;

    ProbeFinder(MethodNode method) {
      this.method = method;
    }

    void findProbes() {
      LabelFlowAnalyzer.markLabels(method);
      MethodProbesAdapter adapter = new MethodProbesAdapter(this, CoverageRewriter.this);
      for (AbstractInsnNode instruction : method.instructions) {
        current = instruction;
        instruction.accept(adapter);
      }
      method.instructions.resetLabels();
      branches.forEach(branch -> method.instructions.insertBefore(branch.target, branch.entry));
      branchProbes.addAll(branches);
    }

    @Override
    public void visitProbe(int probeId) {
      // The probe must also precede the entries of the branches to the current label.
      LabelNode position = new LabelNode();
      method.instructions.insertBefore(Objects.requireNonNull(current), position);
      probes.add(new Probe(probeId, method, position));
    }

    @Override
    public void visitInsnWithProbe(int opcode, int probeId) {
      probes.add(new Probe(probeId, method, Objects.requireNonNull(current)));
    }

    @Override
    public void visitJumpInsnWithProbe(int opcode, Label label, int probeId, IFrame frame) {
      JumpInsnNode jump = (JumpInsnNode) Objects.requireNonNull(current);
      jump.label = addBranch(probeId, jump.label);
    }

    @Override
    public void visitTableSwitchInsnWithProbes(
        int min, int max, Label defaultLabel, Label[] labels, IFrame frame) {
      TableSwitchInsnNode table = (TableSwitchInsnNode) Objects.requireNonNull(current);
      table.dflt = redirectCases(table.dflt, table.labels);
    }

    @Override
    public void visitLookupSwitchInsnWithProbes(
        Label defaultLabel, int[] keys, Label[] labels, IFrame frame) {
      LookupSwitchInsnNode lookup = (LookupSwitchInsnNode) Objects.requireNonNull(current);
      lookup.dflt = redirectCases(lookup.dflt, lookup.labels);
    }

    /** Redirects the targets of a switch that have probes, and returns its new default target. */
    private LabelNode redirectCases(LabelNode defaultTarget, List<LabelNode> targets) {
      Map<Integer, LabelNode> entries = new HashMap<>();
      UnaryOperator<LabelNode> redirect =
          target -> {
            int probeId = LabelInfo.getProbeId(target.getLabel());
            return probeId == LabelInfo.NO_PROBE
                ? target
                : entries.computeIfAbsent(probeId, _ -> addBranch(probeId, target));
          };
      targets.replaceAll(redirect);
      return redirect.apply(defaultTarget);
    }

    private LabelNode addBranch(int probeId, LabelNode target) {
      branches.add(new BranchProbe(probeId, method, new LabelNode(), target));
      return branches.getLast().entry;
    }
  }
}
