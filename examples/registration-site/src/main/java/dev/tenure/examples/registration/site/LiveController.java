package dev.tenure.examples.registration.site;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.client.Watch;
import dev.tenure.examples.registration.Section;
import java.io.IOException;
import java.security.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.springframework.http.HttpStatus;
import org.springframework.util.MultiValueMap;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** Pushes the seat counts and the waitlist positions of one page, as server-sent events. */
@RestController
class LiveController {
  /** Ends the watches of a page that was closed while nothing changed. An open page reconnects. */
  private static final Duration STREAM_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_SECTION_COUNT = 3 * PageController.MAX_RESULT_COUNT;

  record SectionEvent(String sectionId, Object value) {}

  /** The other students' ids stay on the server. */
  record WaitlistSummary(int offerCount, WaitlistIndex.Candidacy candidacy) {}

  private final TenureClient client;

  LiveController(TenureClient client) {
    this.client = client;
  }

  /** Takes the page's {@code student} and each {@code section}, whose id may contain a comma. */
  @GetMapping("/live")
  SseEmitter streamChanges(
      Principal student, @RequestParam MultiValueMap<String, String> parameters) {
    String studentId = student.getName();
    if (!studentId.equals(parameters.getFirst("student"))) {
      throw new ResponseStatusException(HttpStatus.FORBIDDEN, "another student has signed in");
    }
    List<Ref<Section>> sections =
        parameters.getOrDefault("section", List.of()).stream()
            .map(sectionId -> Ref.of(Section.class, sectionId))
            .toList();
    if (sections.size() > MAX_SECTION_COUNT) {
      throw new ResponseStatusException(
          HttpStatus.BAD_REQUEST, "a stream has at most " + MAX_SECTION_COUNT + " sections");
    }
    SseEmitter stream = new SseEmitter(STREAM_TIMEOUT.toMillis());
    List<Watch> watches = new ArrayList<>();
    for (Ref<Section> section : sections) {
      watches.add(
          client.watch(
              section, Section::getSeats, value -> sendEvent(stream, "seats", section, value)));
      watches.add(
          client.watch(
              section,
              Section::getWaitlist,
              value ->
                  sendEvent(
                      stream,
                      "waitlist",
                      section,
                      new WaitlistSummary(
                          value.offeredStudentIds().size(),
                          WaitlistIndex.Candidacy.of(studentId, section.getId(), value)))));
    }
    stream.onTimeout(stream::complete);
    stream.onCompletion(() -> watches.forEach(Watch::close));
    return stream;
  }

  private static void sendEvent(
      SseEmitter stream, String name, Ref<Section> section, Object value) {
    try {
      stream.send(SseEmitter.event().name(name).data(new SectionEvent(section.getId(), value)));
    } catch (IOException | IllegalStateException _) {
      // The page was closed. The stream's completion closes the watches.
    }
  }
}
