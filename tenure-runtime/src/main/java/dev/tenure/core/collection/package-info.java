/**
 * Tracked collections, which implement the {@code java.util} interfaces with one unit for each
 * entry. An instance belongs to one run. Start from {@link CollectionField} and {@link EntryStore}.
 */
package dev.tenure.core.collection;
