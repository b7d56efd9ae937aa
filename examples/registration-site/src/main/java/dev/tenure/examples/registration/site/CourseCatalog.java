package dev.tenure.examples.registration.site;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toMap;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Course;
import dev.tenure.examples.registration.Listing;
import dev.tenure.examples.registration.Meeting;
import dev.tenure.examples.registration.Section;
import java.time.LocalTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.stereotype.Service;

/** The site's copy of what rarely changes about each section, for searching. */
@Service
class CourseCatalog {
  private static final int MAX_CONCURRENT_READS = 32;

  /** A section with the title of its course. */
  public record Entry(Listing listing, String title) {
    public String formatMeeting() {
      Meeting meeting = listing.meeting();
      return meeting.days().isEmpty()
          ? "no fixed meeting"
          : "%s %s–%s"
              .formatted(
                  meeting.days(),
                  LocalTime.MIDNIGHT.plusMinutes(meeting.startMinute()),
                  LocalTime.MIDNIGHT.plusMinutes(meeting.endMinute()));
    }

    private boolean containsWords(List<String> words) {
      String text =
          (listing.sectionId() + " " + listing.courseId() + " " + title).toLowerCase(Locale.ROOT);
      return words.stream().allMatch(text::contains);
    }
  }

  private final TenureClient client;
  private final WaitlistIndex waitlists;
  private volatile Map<String, Entry> entriesBySectionId = Map.of();

  CourseCatalog(TenureClient client, WaitlistIndex waitlists) {
    this.client = client;
    this.waitlists = waitlists;
    loadEntries();
  }

  /** Returns the sections whose id, course id or title has every word of {@code query}. */
  Stream<Entry> findEntries(String query) {
    List<String> words = List.of(query.toLowerCase(Locale.ROOT).split("\\s+"));
    return entriesBySectionId.values().stream()
        .filter(entry -> entry.containsWords(words))
        .sorted(
            comparing((Entry entry) -> entry.listing().courseId())
                .thenComparing(entry -> entry.listing().sectionId()));
  }

  /** Returns a section's entry, which it reads from the cluster if the section is new. */
  Entry getEntry(String sectionId) {
    return Optional.ofNullable(entriesBySectionId.get(sectionId))
        .orElseGet(() -> readEntry(Ref.of(Section.class, sectionId)));
  }

  @Scheduled(initialDelay = 1, fixedDelay = 1, timeUnit = TimeUnit.MINUTES)
  final void loadEntries() {
    entriesBySectionId =
        client
            .listContexts(Section.class)
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_READS,
                    section -> {
                      waitlists.indexSection(section);
                      return readEntry(section);
                    }))
            .collect(toMap(entry -> entry.listing().sectionId(), Function.identity()));
  }

  private Entry readEntry(Ref<Section> section) {
    Listing listing = client.call(section, Section::getListing);
    return new Entry(
        listing, client.call(Ref.of(Course.class, listing.courseId()), Course::getTitle));
  }
}
