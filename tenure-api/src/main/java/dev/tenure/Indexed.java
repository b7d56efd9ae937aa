package dev.tenure;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets {@link Tenure#findContexts} and clients find contexts by this field, which is a {@code
 * String}, a {@code UUID}, an {@code int} or a {@code long}, boxed or not. The event that changes
 * the field changes the index. A null value is not indexed.
 *
 * <p>A look-up compares exactly. A change needs the shards of the old and the new value. Uniqueness
 * is checked when the event ends, so two contexts can swap their values. A deployment erases a
 * removed index and builds a new one, which refuses look-ups and unique values until then.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Indexed {
  /**
   * Returns whether an event that would leave two contexts with one value is rejected, with a
   * {@link DuplicateContextException}.
   */
  boolean unique() default false;
}
