package dev.tenure.core.value;

import java.util.Map;
import java.util.Set;

/**
 * How the fields of one class appear in a {@linkplain Trees tree}.
 *
 * @param inputNames the member's name by field name, for the fields that input can set
 * @param outputNames the same for the fields that output has. Input may repeat those that it cannot
 *     set, without effect
 * @param requiredFields the names of the fields that input must have
 * @param ignoresUnknownMembers whether input may have further members
 */
public record TreeMembers(
    Map<String, String> inputNames,
    Map<String, String> outputNames,
    Set<String> requiredFields,
    boolean ignoresUnknownMembers) {
  boolean acceptsMember(Object name) {
    return ignoresUnknownMembers
        || inputNames.containsValue(name)
        || outputNames.containsValue(name);
  }
}
