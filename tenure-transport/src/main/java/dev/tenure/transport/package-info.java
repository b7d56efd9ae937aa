/**
 * Implements the core's network and scheduler with TCP, TLS and threads. Start from {@link
 * TcpNetwork} and {@link EventLoop}.
 */
package dev.tenure.transport;
