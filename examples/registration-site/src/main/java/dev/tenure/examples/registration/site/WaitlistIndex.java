package dev.tenure.examples.registration.site;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Section;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.springframework.stereotype.Service;

/**
 * Finds the waitlists that a student is on, which only the sections store. The index may name too
 * many sections, so each is read again. It learns of other clients' entries with the catalog.
 */
@Service
class WaitlistIndex {
  /** A student's state on one waitlist. {@code position} counts from 1, and is 0 unless waiting. */
  public record Candidacy(String sectionId, boolean hasOffer, int position) {
    static Candidacy of(String studentId, String sectionId, Section.Waitlist waitlist) {
      return new Candidacy(
          sectionId,
          waitlist.offeredStudentIds().contains(studentId),
          waitlist.waitingStudentIds().indexOf(studentId) + 1);
    }
  }

  private final TenureClient client;
  private final Map<String, Set<String>> sectionIdsByStudentId = new ConcurrentHashMap<>();

  WaitlistIndex(TenureClient client) {
    this.client = client;
  }

  void addEntry(String studentId, String sectionId) {
    sectionIdsByStudentId
        .computeIfAbsent(studentId, _ -> new ConcurrentSkipListSet<>())
        .add(sectionId);
  }

  void indexSection(Ref<Section> section) {
    Section.Waitlist waitlist = client.call(section, Section::getWaitlist);
    Stream.concat(waitlist.offeredStudentIds().stream(), waitlist.waitingStudentIds().stream())
        .forEach(studentId -> addEntry(studentId, section.getId()));
  }

  List<Candidacy> readCandidacies(String studentId) {
    return sectionIdsByStudentId.getOrDefault(studentId, Set.of()).stream()
        .map(sectionId ->
            Candidacy.of(
                studentId,
                sectionId,
                client.call(Ref.of(Section.class, sectionId), Section::getWaitlist)))
        .filter(candidacy -> candidacy.hasOffer() || candidacy.position() > 0)
        .toList();
  }
}
