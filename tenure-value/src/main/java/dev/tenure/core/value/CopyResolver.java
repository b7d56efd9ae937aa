package dev.tenure.core.value;

import dev.tenure.core.unit.ContextKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Decodes each context that it has encoded as the same object. An encoding with it assigns no
 * object ids, whatever the underlying resolver is.
 */
final class CopyResolver implements ContextResolver {
  private final ContextResolver resolver;
  private final Map<ContextKey, Object> contextsByKey = new HashMap<>();

  CopyResolver(ContextResolver resolver) {
    this.resolver = resolver;
  }

  @Override
  public Object resolveContext(ContextKey key, Class<?> declaredType) {
    return Objects.requireNonNull(contextsByKey.get(key));
  }

  @Override
  public ContextKey getContextKey(Object context) {
    ContextKey key = resolver.getContextKey(context);
    contextsByKey.put(key, context);
    return key;
  }

  @Override
  public boolean hasContextState() {
    return resolver.hasContextState();
  }
}
