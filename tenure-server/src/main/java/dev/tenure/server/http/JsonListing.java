package dev.tenure.server.http;

import dev.tenure.client.ContextLister;
import dev.tenure.client.RefusedException;
import dev.tenure.core.client.Completion;
import dev.tenure.core.client.Submission;
import dev.tenure.core.listing.ContextFilter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the query of a request for a listing into one page of ids. */
final class JsonListing {
  private final @Nullable String cursor;
  private final int limit;
  private final boolean isUnownedOnly;

  /** Throws {@link IllegalArgumentException} if a parameter of {@code request} is malformed. */
  JsonListing(RouteRequest request) {
    String limitText = request.findQueryParameter("limit");
    if (limitText != null && !limitText.matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException(
          "limit must be from 1 to " + ContextLister.MAX_PAGE_SIZE + ", got " + limitText);
    }
    this.limit = limitText == null ? ContextLister.DEFAULT_PAGE_SIZE : Integer.parseInt(limitText);
    this.cursor = request.findQueryParameter("cursor");
    this.isUnownedOnly = request.isQueryFlagSet("unowned");
  }

  RouteResponse readPage(
      Class<?> type, Function<Submission, Completion> submitter, int shardCount) {
    ContextLister.Page page;
    try {
      page =
          new ContextLister(submitter, shardCount, ContextFilter.of(type, isUnownedOnly))
              .readPage(cursor, limit);
    } catch (RefusedException e) {
      throw new HttpException(HttpStatus.SERVICE_UNAVAILABLE, String.valueOf(e.getMessage()))
          .addHeader("Retry-After", "1");
    }
    Map<String, @Nullable Object> body = new LinkedHashMap<>();
    body.put("ids", page.ids());
    body.put("next_cursor", page.nextCursor());
    return RouteResponse.ofJson(HttpStatus.OK, body);
  }
}
