package dev.tenure;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a class whose instances are contexts: durable, replicated objects with an {@link Id}.
 *
 * <p>A context owns every context that it holds in a field, directly or inside a collection or
 * value. Subclasses are context classes too, and share one id space with the topmost annotated
 * class.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Context {}
