/**
 * Connects the static methods of the API to the runtime of the current event. Applications do not
 * use it. Start from {@link EventRuntime}.
 */
package dev.tenure.spi;
