/** Gives other threads access to the event loops of a node. Start from {@link NodeLoops}. */
package dev.tenure.server.loop;
