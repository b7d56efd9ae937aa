/** Adjusts and monitors the heap and the compiler of a node's JVM. */
package dev.tenure.server.jvm;
