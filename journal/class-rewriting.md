# Rewriting and validating application classes

## Problem

Plain classes have to become transactional, bounded in time and repeatable, with no build plugin. Runs
start on the event loop, so application code must not be able to hold that for long.

## Decisions

**A context object has no state of its own.** Every field access becomes a call on the run's
`ContextState`. Filling real fields first and comparing them afterwards would need no rewriting of
accesses, but it reads every field, and so conflicts on every field.

**The application is what the contexts reach.** The design rewrites every class of the jar. But a
small project keeps its client's `main` beside its contexts, and a test nests them in a JUnit class,
and the ban on I/O would reject both. Two details followed. An enclosing class is still loaded,
emptied, because private access between nested classes needs the nest host in the same loader. And
`assert` refers to the outermost class, so that reference is removed first. An application whose
classes break a rule is reduced further, to its [reachable methods](reachable-methods.md).

**One table allows library calls and prices them.** A list of forbidden APIs would miss whatever a
JDK adds. The table has three prices: constant, linear (charged by operand size) and unbounded (moved
to a worker). With only two, either `List.copyOf` and string concatenation leave the event loop, or
`text += text` builds a gigabyte on it in 30 steps. Method references to library code get a bridge
method, so that `Stream.generate(Object::new)` counts steps too.

**The abort check of a handler is outside the handler.** The exception range that javac emits for
`finally` can cover the handler's own first instruction, so a check there would catch its own abort
forever.

**Hash tables iterate in insertion order.** Stable hash codes alone cannot give a stable order:
`Enum.hashCode` is final and identity-based, and `Set.of` is salted for each JVM. Once order no longer
depends on them, hash codes need replacing only where application code asks for one.

**Static state is checked by value, after initialization.** The declared type `List` covers both
`List.of(...)` and `new ArrayList<>()`.

## Measurements

On a shared 32-core machine under other load, three runs each.

| What | Original | Rewritten |
| --- | --- | --- |
| One iteration of a xorshift loop, CPU time | 2.0 to 2.1 ns | 2.0 to 2.4 ns |
| One call of a recursive Fibonacci function, CPU time | 1.5 to 1.8 ns | 4.6 to 5.7 ns |
| Loading registration's 18 classes in a new JVM, C1 only, no AOT cache | | 630 to 850 ms |

As a check on bytecode that was not written for these tests, all 705 classes of Commons Lang 3.8.1,
picocli 4.7.7 and Jackson Core 3.3.0 were rewritten with the rules switched off. The JVM's verifier
rejected none.

## Not solved

One library call that never calls back, such as a regular expression with exponential backtracking or
a huge `BigInteger.pow`, counts no steps and keeps its worker until it returns.
