/**
 * Creates a cluster's certificates and tokens, and checks their expiry. Start from {@link
 * CredentialsGenerator}.
 */
package dev.tenure.server.security;
