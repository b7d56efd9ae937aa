package dev.tenure;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Keeps the stored state of a class, field, record component or enum constant that was renamed, and
 * the pending timers and the Java clients of a method that was renamed.
 *
 * <p>Keep its value unchanged through later renames. The {@link Id} field can be renamed without
 * it.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.METHOD})
public @interface StoredAs {
  /**
   * The original name. For a class it is the binary name, such as {@code com.example.Outer$Inner}.
   */
  String value();
}
