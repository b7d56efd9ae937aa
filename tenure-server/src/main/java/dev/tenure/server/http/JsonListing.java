package dev.tenure.server.http;

import dev.tenure.RefusalCode;
import dev.tenure.client.ContextLister;
import dev.tenure.client.IndexReader;
import dev.tenure.client.PageReader;
import dev.tenure.client.ReadSubmitter;
import dev.tenure.client.RefusedException;
import dev.tenure.core.listing.ContextFilter;
import dev.tenure.core.unit.ShardLayout;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns the query of a request for a listing into one page of ids. */
final class JsonListing {
  private final @Nullable String cursor;
  private final int limit;
  private final boolean isUnownedOnly;
  private final @Nullable String fieldName;
  private final @Nullable String value;

  /** Throws {@link IllegalArgumentException} if a parameter of {@code request} is malformed. */
  JsonListing(RouteRequest request) {
    // An ignored filter would return every id. A client may append the last two to all requests.
    request.checkQueryParameters(
        List.of("limit", "cursor", "unowned", "field", "value", "longs", "stack_trace"));
    String limitText = request.findQueryParameter("limit");
    if (limitText != null && !limitText.matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException(
          "limit must be from 1 to " + ContextLister.MAX_PAGE_SIZE + ", got " + limitText);
    }
    this.limit = limitText == null ? ContextLister.DEFAULT_PAGE_SIZE : Integer.parseInt(limitText);
    this.cursor = request.findQueryParameter("cursor");
    this.isUnownedOnly = request.isQueryFlagSet("unowned");
    this.fieldName = request.findQueryParameter("field");
    this.value = request.findQueryParameter("value");
    if ((fieldName == null) != (value == null) || (fieldName != null && isUnownedOnly)) {
      throw new IllegalArgumentException("a look-up takes both field and value, and not unowned");
    }
  }

  RouteResponse readPage(Class<?> type, ReadSubmitter submitter, ShardLayout layout) {
    PageReader reader =
        fieldName == null || value == null
            ? new ContextLister(
                submitter, layout.hashShardCount(), ContextFilter.of(type, isUnownedOnly))
            : new IndexReader(submitter, layout, type, fieldName, value);
    ContextLister.Page page;
    try {
      page = reader.readPage(cursor, limit);
    } catch (RefusedException e) {
      if (e.getCode() == RefusalCode.FORBIDDEN) {
        throw new HttpException(HttpStatus.FORBIDDEN, String.valueOf(e.getMessage()));
      }
      throw new HttpException(HttpStatus.SERVICE_UNAVAILABLE, String.valueOf(e.getMessage()))
          .addHeader("Retry-After", "1");
    }
    Map<String, @Nullable Object> body = new LinkedHashMap<>();
    body.put("ids", page.ids());
    body.put("next_cursor", page.nextCursor());
    return RouteResponse.ofJson(HttpStatus.OK, body);
  }
}
