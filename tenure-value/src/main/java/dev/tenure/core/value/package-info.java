/**
 * Encodes and decodes the Java values of fields, arguments, results and exceptions. Start from
 * {@link ValueCodecs}, which decides which types are values.
 */
package dev.tenure.core.value;
