/**
 * Stores the application in the cluster, checks a new version against the stored state, and
 * switches to it. Start from {@link Deployer} and {@link CompatibilityCheck}.
 */
package dev.tenure.core.deployment;
