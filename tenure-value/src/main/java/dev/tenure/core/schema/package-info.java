/**
 * Describes an application's context classes, fields and methods, and encodes calls to them. Start
 * from {@link Schema} and {@link Invocation}.
 */
package dev.tenure.core.schema;
