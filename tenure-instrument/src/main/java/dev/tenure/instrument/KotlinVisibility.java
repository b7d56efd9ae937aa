package dev.tenure.instrument;

import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Recognizes Kotlin's {@code internal} members, which are public in a class file. */
final class KotlinVisibility {
  private KotlinVisibility() {}

  /** The compiler appends {@code $} and the module's name to that of an internal method. */
  static boolean isInternal(ClassNode owner, MethodNode method) {
    return method.name.indexOf('$') > 0
        && owner.visibleAnnotations != null
        && owner.visibleAnnotations.stream()
            .anyMatch(annotation -> annotation.desc.equals("Lkotlin/Metadata;"));
  }
}
