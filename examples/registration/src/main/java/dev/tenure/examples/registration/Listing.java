package dev.tenure.examples.registration;

/**
 * The immutable catalog entry of a section. A student's schedule holds these, so checking it for
 * conflicts touches no other section.
 */
public record Listing(
    String sectionId, String courseId, String departmentId, int credits, Meeting meeting) {}
