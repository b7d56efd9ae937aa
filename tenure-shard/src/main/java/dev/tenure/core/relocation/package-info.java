/**
 * The automatic moves of contexts between shards, and their returns. Start with {@link
 * dev.tenure.core.relocation.RelocationController}.
 */
package dev.tenure.core.relocation;
