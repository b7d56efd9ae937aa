package dev.tenure.spring;

import dev.tenure.Ref;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.core.convert.TypeDescriptor;
import org.springframework.core.convert.converter.GenericConverter;

/** Converts the id in a path variable or request parameter to a {@link Ref}. */
final class RefConverter implements GenericConverter {
  @Override
  public Set<ConvertiblePair> getConvertibleTypes() {
    return Set.of(new ConvertiblePair(String.class, Ref.class));
  }

  @Override
  public @Nullable Object convert(
      @Nullable Object id, TypeDescriptor sourceType, TypeDescriptor targetType) {
    return id == null
        ? null
        : Ref.of(targetType.getResolvableType().getGeneric(0).toClass(), (String) id);
  }
}
