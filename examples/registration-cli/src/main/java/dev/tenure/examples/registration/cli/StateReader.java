package dev.tenure.examples.registration.cli;

import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Reads the state that a cluster had at one instant. */
interface StateReader {
  String MISSING_MESSAGE = "the cluster has no catalog; run 'registration import' first";
  String INCOMPLETE_MESSAGE =
      "the cluster's catalog is incomplete; run 'registration import' again";

  /** The maps are keyed by the id of a department, course, section or student. Lists are sorted. */
  record State(
      Map<String, Integer> quotaUses,
      Map<String, Integer> courseEnrollments,
      Map<String, List<String>> rosters,
      Map<String, Section.Seats> seats,
      Map<String, Student.Schedule> schedules,
      Map<String, List<String>> crossListings) {}

  /** Throws {@link InputException} unless the catalog is complete. */
  State readState() throws IOException;
}
