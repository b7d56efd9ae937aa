/**
 * The client's side of the request protocol: finding a leader, resending, limiting requests and
 * resolving outcomes. It runs on one event loop. Start from {@link ClientProtocol} and {@link
 * ShardClient}.
 */
package dev.tenure.core.client;
