/**
 * Gets the runtime's code linked and compiled before a node's first request, by running a built-in
 * application on a private cluster inside the process. See journal/warm-up.md.
 */
package dev.tenure.server.warmup;
