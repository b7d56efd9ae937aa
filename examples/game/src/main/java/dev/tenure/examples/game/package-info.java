/**
 * An example application: rooms, players and items whose owners change. Start from {@link World}.
 */
package dev.tenure.examples.game;
