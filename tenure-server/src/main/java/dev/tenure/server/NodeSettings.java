package dev.tenure.server;

import dev.tenure.core.environment.Address;
import dev.tenure.core.node.NodeConfig;
import dev.tenure.server.monitor.TracingSettings;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a node process is started with.
 *
 * @param address the node's identity, at which others reach it
 * @param listenAddress the address to bind, which differs from {@code address} behind a proxy
 * @param httpAddress null for no HTTP endpoint
 * @param loopCount 0 for the stored count, or in a new data directory the default
 * @param tracing null for no tracing
 * @param slowEventThreshold zero for no log of slow events
 */
public record NodeSettings(
    Address address,
    Address listenAddress,
    @Nullable Address httpAddress,
    Path dataDirectory,
    int loopCount,
    Path applicationJar,
    Path credentialsDirectory,
    @Nullable TracingSettings tracing,
    Duration slowEventThreshold,
    boolean isFaultInjectionEnabled,
    NodeConfig config) {}
