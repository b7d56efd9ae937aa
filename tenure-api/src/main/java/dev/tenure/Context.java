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
 *
 * <p>A constructor that throws creates no context, and leaves the id free. Private methods do not
 * count toward the limit on nested calls. A context's {@code clone()} rejects the event. Its id and
 * a client's string arguments are interned.
 *
 * <h2>Collection fields</h2>
 *
 * <ul>
 *   <li>Unmodifiable and synchronized collections, such as {@code List.of}, are tracked too. A
 *       {@code TreeMap} or {@code TreeSet} of enums or decimals is tracked only in a field that is
 *       declared sorted.
 *   <li>Assigning a collection writes every entry. The field and the assigned collection are then
 *       one object until the event ends, and the collection that the field held before keeps its
 *       elements.
 *   <li>An unassigned field is stored as null if it is copied elsewhere. A library method gets an
 *       empty collection for it.
 *   <li>A hash map or set iterates in natural order if its keys are strings, boxed primitives,
 *       {@code UUID}s, {@code Instant}s, or local dates and times.
 *   <li>If the {@code equals} of a context compares more than its id, looking up an absent one
 *       reads the whole collection. Key a large map by the compared value instead.
 *   <li>A change of a map in the last iteration of {@code forEach} succeeds. If the filter of a
 *       sublist's {@code removeIf} throws, the earlier matches stay removed.
 *   <li>The JDK's natural, reversed, case-insensitive and null-accepting orders can be stored.
 *       Other comparators, {@code asLifoQueue} and a modifiable {@code checkedList} reject the
 *       event, as does storing a mutable part of a key as a value.
 *   <li>An iteration over keys alone counts as one access for each page. Moving a context accesses
 *       each entry twice.
 * </ul>
 *
 * <h2>Arguments and results</h2>
 *
 * <p>They are copies, except for the constants that their own class declares. In the arguments of a
 * follow-up, immutable objects keep their identity too. A public method that takes or returns
 * something that cannot be stored, such as a lambda, can be called only by other contexts.
 *
 * <p>A record's constructor changes no component when it is read, returned or sent in a follow-up.
 * It supplies a component that the stored value lacks, if it has computed that component since the
 * version that added it. In a client's argument, the node runs it to validate the components, and
 * keeps them as they were sent. If the client's version of the record declares no constructor, the
 * node's also converts them.
 */
@Documented
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Context {}
