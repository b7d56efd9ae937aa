package dev.tenure.spring;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.tenure.Ref;

/** The annotations by which Jackson 2 and 3 write a {@link Ref}, as a value and as a key. */
interface RefMixIn {
  @JsonValue
  String getId();
}
