package dev.tenure.client;

import dev.tenure.Ref;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing. It may be short or empty before the end.
 *
 * @param nextCursor continues the listing, from any client and at any time; null after the last
 *     page
 */
public record ContextPage<T>(List<Ref<T>> refs, @Nullable String nextCursor) {}
