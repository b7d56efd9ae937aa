package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A student, who is owned by every department that the student belongs to. */
@Context
public class Student {
  /** What the catalog says about a student, apart from the departments. */
  public record Definition(String id, int maxCredits) {}

  /** The state of a student. Both lists are sorted. */
  public record Schedule(int version, List<String> sectionIds, List<String> departmentIds) {}

  /** The version until an import has given the student every enrollment. */
  private static final int IMPORTING_VERSION = -1;

  @Id private final String id;
  private final int maxCredits;
  private final Set<String> departmentIds = new HashSet<>();
  private final Map<String, Listing> listingsBySectionId = new HashMap<>();
  private int version;

  public Student(String id, int maxCredits) {
    this(id, maxCredits, false);
  }

  Student(String id, int maxCredits, boolean isImporting) {
    this.id = id;
    if (isImporting) {
      version = IMPORTING_VERSION;
    }
    this.maxCredits = Limits.requireNonNegative("maxCredits", maxCredits);
  }

  public String getId() {
    return id;
  }

  public int getMaxCredits() {
    return maxCredits;
  }

  public Schedule getSchedule() {
    CatalogImport.requireComplete(version == IMPORTING_VERSION);
    return new Schedule(version, Ids.sortIds(listingsBySectionId.keySet()), getDepartmentIds());
  }

  List<String> getDepartmentIds() {
    return Ids.sortIds(departmentIds);
  }

  List<Listing> getListings() {
    return List.copyOf(listingsBySectionId.values());
  }

  int countSections() {
    return listingsBySectionId.size();
  }

  boolean isMemberOf(String departmentId) {
    return departmentIds.contains(departmentId);
  }

  /** Makes a student who existed before the import match one that it has created. */
  void prepareAdmission(int catalogMaxCredits, boolean isImportRunning) {
    if (isImportRunning && departmentIds.isEmpty()) {
      version = IMPORTING_VERSION;
    }
    if (maxCredits != catalogMaxCredits) {
      throw new IllegalStateException(
          "student '"
              + id
              + "' exists with max_credits "
              + maxCredits
              + ", not "
              + catalogMaxCredits);
    }
  }

  void completeImport() {
    if (version == IMPORTING_VERSION) {
      version = 0;
    }
  }

  int incrementVersion() {
    return ++version;
  }

  void addSection(Listing added) {
    long credits = added.credits();
    boolean hasTimeConflict = false;
    for (Listing enrolled : listingsBySectionId.values()) {
      if (enrolled.courseId().equals(added.courseId())) {
        throw new RegistrationException(Reason.ALREADY_ENROLLED);
      }
      hasTimeConflict |= enrolled.meeting().conflictsWith(added.meeting());
      credits += enrolled.credits();
    }
    if (hasTimeConflict) {
      throw new RegistrationException(Reason.TIME_CONFLICT);
    }
    if (credits > maxCredits) {
      throw new RegistrationException(Reason.CREDIT_LIMIT);
    }
    listingsBySectionId.put(added.sectionId(), added);
  }

  void removeSection(String sectionId) {
    if (listingsBySectionId.remove(sectionId) == null) {
      throw new RegistrationException(Reason.NOT_ENROLLED);
    }
  }

  void addDepartment(String departmentId) {
    departmentIds.add(departmentId);
  }

  void removeDepartment(String departmentId) {
    departmentIds.remove(departmentId);
    if (departmentIds.isEmpty()) {
      throw new RegistrationException(Reason.LAST_DEPARTMENT);
    }
  }
}
