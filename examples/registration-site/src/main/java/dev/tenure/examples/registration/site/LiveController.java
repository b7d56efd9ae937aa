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
import java.util.Set;
import org.springframework.http.HttpStatus;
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

  private static final int MAX_WATCH_COUNT = 3 * PageController.MAX_RESULT_COUNT;

  record SeatsEvent(String sectionId, Section.Seats seats) {}

  private final TenureClient client;

  LiveController(TenureClient client) {
    this.client = client;
  }

  @GetMapping("/live")
  SseEmitter streamChanges(
      Principal student,
      @RequestParam(defaultValue = "") Set<Ref<Section>> seats,
      @RequestParam(defaultValue = "") Set<Ref<Section>> waitlist) {
    if (seats.size() + waitlist.size() > MAX_WATCH_COUNT) {
      throw new ResponseStatusException(
          HttpStatus.BAD_REQUEST, "a stream has at most " + MAX_WATCH_COUNT + " values");
    }
    String studentId = student.getName();
    SseEmitter stream = new SseEmitter(STREAM_TIMEOUT.toMillis());
    List<Watch> watches = new ArrayList<>();
    for (Ref<Section> section : seats) {
      watches.add(
          client.watch(
              section,
              Section::getSeats,
              value -> sendEvent(stream, "seats", new SeatsEvent(section.getId(), value))));
    }
    for (Ref<Section> section : waitlist) {
      // The other students' ids stay on the server.
      watches.add(
          client.watch(
              section,
              Section::getWaitlist,
              value ->
                  sendEvent(
                      stream,
                      "waitlist",
                      WaitlistIndex.Candidacy.of(studentId, section.getId(), value))));
    }
    stream.onTimeout(stream::complete);
    stream.onCompletion(() -> watches.forEach(Watch::close));
    return stream;
  }

  private static void sendEvent(SseEmitter stream, String name, Object data) {
    try {
      stream.send(SseEmitter.event().name(name).data(data));
    } catch (IOException | IllegalStateException _) {
      // The page was closed. The stream's completion closes the watches.
    }
  }
}
