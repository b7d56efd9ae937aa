/** An example application: a B+ tree whose nodes are contexts. Start from {@link BPlusTree}. */
package dev.tenure.examples.btree;
