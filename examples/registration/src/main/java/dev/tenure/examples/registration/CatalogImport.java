package dev.tenure.examples.registration;

import dev.tenure.Context;
import dev.tenure.Id;

/** Records which catalog a university is loaded from, so that an interrupted import can resume. */
@Context
public class CatalogImport {
  @Id private final String universityId;
  private String catalogDigest;
  private boolean isComplete;

  public CatalogImport(String universityId, String catalogDigest) {
    this.universityId = universityId;
    this.catalogDigest = catalogDigest;
  }

  /** Rejects a request to a context that an import is still filling. */
  static void requireComplete(boolean isImporting) {
    if (isImporting) {
      throw new RegistrationException(Reason.IMPORT_INCOMPLETE);
    }
  }

  public String getUniversityId() {
    return universityId;
  }

  public String getCatalogDigest() {
    return catalogDigest;
  }

  public void setCatalogDigest(String digest) {
    catalogDigest = digest;
  }

  public boolean isComplete() {
    return isComplete;
  }

  public void markComplete() {
    isComplete = true;
  }
}
