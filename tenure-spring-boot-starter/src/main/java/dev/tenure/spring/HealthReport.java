package dev.tenure.spring;

import dev.tenure.client.ClusterHealth;
import java.util.LinkedHashMap;
import java.util.Map;

/** The content of a health indicator's result, whose class differs between Boot 3 and 4. */
record HealthReport(String status, Map<String, Object> details) {
  static HealthReport of(ClusterHealth health) {
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("shardCount", health.shardCount());
    details.put("availableShardCount", health.availableShardCount());
    if (health.problem() != null) {
      details.put("problem", health.problem());
    }
    return new HealthReport(health.isHealthy() ? "UP" : "DOWN", details);
  }
}
