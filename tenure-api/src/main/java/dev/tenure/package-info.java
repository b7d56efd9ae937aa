/**
 * The API that application code uses. {@link Context} marks a class whose instances are durable and
 * replicated, and {@link Tenure} has the operations that are available inside an event.
 *
 * <p>The jar is checked and rewritten when a node loads it. Besides the differences in
 * docs/class-rules.md:
 *
 * <ul>
 *   <li>Static initializers run once on each node, without the bounds on library calls, and their
 *       log lines are discarded. If one uses a time zone or a currency about which the node's JDK
 *       disagrees with the cluster, the node refuses all events. Fixed offsets and stored {@code
 *       ZonedDateTime}s are not affected.
 *   <li>The inherited {@code toString()} of a context is derived from its class and id, and that of
 *       another object from its class name. That of an array or a lambda differs between runs.
 *       Replicas cannot diverge, since they receive the effects of a run and do not repeat it.
 *   <li>A {@code range} stream of more than 8,388,608 elements does not know its size, so {@code
 *       count()} visits every element.
 *   <li>A library may fill a static {@code HashMap} or {@code HashSet} in its initializer, if it
 *       afterwards only looks up keys. Its value classes can be stored as {@code Object} only if a
 *       context's field or public method also declares them.
 *   <li>A method that seems unreachable is not loaded, and an event that reaches it is rejected.
 *   <li>A multi-release jar supplies its classes for Java 25.
 * </ul>
 */
package dev.tenure;
