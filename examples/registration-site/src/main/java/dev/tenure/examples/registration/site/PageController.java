package dev.tenure.examples.registration.site;

import dev.tenure.ContextNotFoundException;
import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.client.UnknownOutcomeException;
import dev.tenure.examples.registration.Student;
import java.security.Principal;
import java.util.List;
import java.util.UUID;
import org.springframework.http.HttpStatus;
import org.springframework.stereotype.Controller;
import org.springframework.ui.Model;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.ResponseStatus;

/** Renders the student's schedule and waitlists, and the results of a search. */
@Controller
class PageController {
  static final int MAX_RESULT_COUNT = 60;

  /** One of the student's waitlists. */
  public record WaitlistRow(CourseCatalog.Entry entry, WaitlistIndex.Candidacy candidacy) {}

  private final TenureClient client;
  private final CourseCatalog catalog;
  private final WaitlistIndex waitlists;

  PageController(TenureClient client, CourseCatalog catalog, WaitlistIndex waitlists) {
    this.client = client;
    this.catalog = catalog;
    this.waitlists = waitlists;
  }

  @GetMapping("/")
  String showPage(Principal student, @RequestParam(defaultValue = "") String query, Model model) {
    Student.Schedule schedule =
        client.call(Ref.of(Student.class, student.getName()), Student::getSchedule);
    List<CourseCatalog.Entry> results =
        catalog
            .findEntries(query)
            .filter(entry ->
                !query.isBlank()
                    || schedule.departmentIds().contains(entry.listing().departmentId()))
            .toList();
    model
        .addAttribute("studentId", student.getName())
        .addAttribute("schedule", schedule)
        .addAttribute("enrollments", schedule.sectionIds().stream().map(catalog::getEntry).toList())
        .addAttribute(
            "waitlists",
            waitlists.readCandidacies(student.getName()).stream()
                .map(candidacy ->
                    new WaitlistRow(catalog.getEntry(candidacy.sectionId()), candidacy))
                .toList())
        .addAttribute("query", query)
        .addAttribute("resultCount", results.size())
        .addAttribute("results", results.stream().limit(MAX_RESULT_COUNT).toList())
        .addAttribute("formId", UUID.randomUUID());
    return "registration";
  }

  @ExceptionHandler({RefusedException.class, UnknownOutcomeException.class})
  @ResponseStatus(HttpStatus.SERVICE_UNAVAILABLE)
  String showOutage(Model model) {
    model.addAttribute("problem", "Registration is not available. Reload this page in a moment.");
    return "error";
  }

  @ExceptionHandler(ContextNotFoundException.class)
  @ResponseStatus(HttpStatus.NOT_FOUND)
  String showMissingRecord(Model model) {
    model.addAttribute("problem", "The registrar has no record of you.");
    return "error";
  }
}
