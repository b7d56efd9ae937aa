/** The messages by which a client learns that the contexts of a watched read have changed. */
package dev.tenure.core.watch;
