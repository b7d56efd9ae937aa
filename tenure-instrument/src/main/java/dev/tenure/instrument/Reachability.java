package dev.tenure.instrument;

import dev.tenure.instrument.CallSite.Cause;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** What the validators need from a {@link ReachabilityAnalysis}. Names are internal names. */
interface Reachability {
  /**
   * That of an application that is loaded whole, so that the strictest rules apply to all of it.
   */
  Reachability WHOLE =
      new Reachability() {
        @Override
        public boolean isBundled(String className) {
          return false;
        }

        @Override
        public boolean isSelectable(ClassNode node) {
          return true;
        }

        @Override
        public @Nullable Cause findCause(MethodNode method) {
          return null;
        }

        @Override
        public @Nullable Cause findEscape(String className, String fieldName) {
          return null;
        }

        @Override
        public @Nullable Cause findFirstRead(String className, String fieldName) {
          return null;
        }
      };

  /** Returns whether the class is outside the packages of the contexts. */
  boolean isBundled(String className);

  /** Returns a read, as {@link #findFirstRead} does, that is more than a look-up, if any. */
  @Nullable Cause findEscape(String className, String fieldName);

  /** Returns whether a field or parameter of a supertype, such as Object, admits the class. */
  boolean isSelectable(ClassNode node);

  /** Returns why {@code method} is reachable, or null if it is a root. */
  @Nullable Cause findCause(MethodNode method);

  /** Returns a read of a field outside its initializer or constructor, if there is one. */
  @Nullable Cause findFirstRead(String className, String fieldName);
}
