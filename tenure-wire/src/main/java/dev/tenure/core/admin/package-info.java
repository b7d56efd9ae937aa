/**
 * Administrative commands: their messages, {@link AdminClient} to send them, and {@link
 * AdminRegistry} to dispatch them on a node.
 */
package dev.tenure.core.admin;
