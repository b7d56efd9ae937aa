/**
 * The Java client: typed calls, their outcomes, and the connection to a cluster. Start from {@link
 * TenureClient}. The request protocol is in {@code dev.tenure.core.client}.
 */
package dev.tenure.client;
