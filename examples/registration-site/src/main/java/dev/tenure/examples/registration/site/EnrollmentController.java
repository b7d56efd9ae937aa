package dev.tenure.examples.registration.site;

import static dev.tenure.client.TenureClient.asContext;

import dev.tenure.ContextNotFoundException;
import dev.tenure.Ref;
import dev.tenure.client.RefusedException;
import dev.tenure.client.TenureClient;
import dev.tenure.client.UnknownOutcomeException;
import dev.tenure.examples.registration.Reason;
import dev.tenure.examples.registration.RegistrationException;
import dev.tenure.examples.registration.Section;
import dev.tenure.examples.registration.Student;
import dev.tenure.examples.registration.University;
import java.security.Principal;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.HttpStatus;
import org.springframework.stereotype.Controller;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.servlet.mvc.support.RedirectAttributes;

/** Runs one event for each button. The student is always the one who has signed in. */
@Controller
class EnrollmentController {
  private static final Set<Reason> WAITLIST_REASONS =
      Set.of(Reason.SECTION_FULL, Reason.COURSE_FULL, Reason.QUOTA_EXHAUSTED);

  /** Each name is also the key of the message for its success. */
  enum Action {
    ENROLL,
    DROP,
    SWAP,
    JOIN_WAITLIST,
    LEAVE_WAITLIST,
    ACCEPT_OFFER
  }

  private final TenureClient client;
  private final WaitlistIndex waitlists;
  private final Ref<University> university;

  EnrollmentController(
      TenureClient client,
      WaitlistIndex waitlists,
      @Value("${site.university}") String universityId) {
    this.client = client;
    this.waitlists = waitlists;
    this.university = Ref.of(University.class, universityId);
  }

  @PostMapping("/sections")
  String submitForm(
      Principal student,
      @RequestParam Ref<Section> section,
      @RequestParam Action action,
      @RequestParam(required = false) @Nullable Ref<Section> from,
      @RequestParam UUID formId,
      @RequestParam(defaultValue = "") String query,
      RedirectAttributes page) {
    // A form that is submitted twice has the outcome of its first submission.
    String key =
        "%s %s %s %s %s"
            .formatted(
                formId,
                student.getName(),
                action,
                section.getId(),
                from == null ? "" : from.getId());
    try {
      runAction(client.withIdempotencyKey(key), action, student.getName(), section, from);
      page.addFlashAttribute("success", action.name());
    } catch (RegistrationException e) {
      page.addFlashAttribute("failure", e.getReason().name());
      page.addFlashAttribute("canWait", WAITLIST_REASONS.contains(e.getReason()));
    } catch (ContextNotFoundException e) {
      page.addFlashAttribute("failure", Reason.NOT_FOUND.name());
    } catch (RefusedException e) {
      page.addFlashAttribute("failure", "REFUSED");
    } catch (UnknownOutcomeException e) {
      page.addFlashAttribute("failure", "UNKNOWN");
    }
    page.addFlashAttribute("sectionId", section.getId());
    page.addAttribute("query", query);
    return "redirect:/";
  }

  private void runAction(
      TenureClient keyed,
      Action action,
      String studentId,
      Ref<Section> section,
      @Nullable Ref<Section> from) {
    Student student = asContext(Ref.of(Student.class, studentId));
    switch (action) {
      case ENROLL -> keyed.call(university, University::enroll, student, asContext(section));
      case DROP -> keyed.call(university, University::drop, student, asContext(section));
      case SWAP -> {
        if (from == null) {
          throw new ResponseStatusException(
              HttpStatus.BAD_REQUEST, "a swap needs the parameter from");
        }
        keyed.call(university, University::swap, student, asContext(from), asContext(section));
      }
      case JOIN_WAITLIST -> {
        // The entry precedes the event, whose outcome may be unknown. The read proves that the
        // section exists.
        waitlists.addEntry(studentId, client.call(section, Section::getId));
        keyed.call(university, University::joinWaitlist, student, asContext(section));
      }
      case LEAVE_WAITLIST -> keyed.call(section, Section::leaveWaitlist, studentId);
      case ACCEPT_OFFER ->
          keyed.call(university, University::acceptOffer, student, asContext(section));
    }
  }
}
