/**
 * Runs a node as a process, with real threads, sockets and files. Start from {@link NodeServer}.
 */
package dev.tenure.server;
