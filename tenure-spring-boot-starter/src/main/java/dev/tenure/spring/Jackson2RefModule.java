package dev.tenure.spring;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.Deserializers;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.tenure.Ref;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Makes Jackson 2 write a {@link Ref} as its id, and read it by its declared type. */
public final class Jackson2RefModule extends SimpleModule {
  private static final long serialVersionUID = 1;

  public Jackson2RefModule() {
    super("tenure");
    setMixInAnnotation(Ref.class, RefMixIn.class);
  }

  @Override
  public void setupModule(SetupContext context) {
    super.setupModule(context);
    context.addDeserializers(
        new Deserializers.Base() {
          @Override
          public @Nullable JsonDeserializer<?> findBeanDeserializer(
              JavaType type, DeserializationConfig config, BeanDescription description) {
            return type.hasRawClass(Ref.class) ? new IdDeserializer(getContextClass(type)) : null;
          }
        });
    context.addKeyDeserializers((type, config, description) ->
        type.hasRawClass(Ref.class) ? new IdKeyDeserializer(getContextClass(type)) : null);
  }

  private static Class<?> getContextClass(JavaType refType) {
    return refType.containedTypeOrUnknown(0).getRawClass();
  }

  private static final class IdDeserializer extends JsonDeserializer<Object> {
    private final Class<?> contextClass;

    IdDeserializer(Class<?> contextClass) {
      this.contextClass = contextClass;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return parser.hasToken(JsonToken.VALUE_STRING)
          ? Ref.of(contextClass, parser.getText())
          : context.handleUnexpectedToken(Ref.class, parser);
    }
  }

  private static final class IdKeyDeserializer extends KeyDeserializer {
    private final Class<?> contextClass;

    IdKeyDeserializer(Class<?> contextClass) {
      this.contextClass = contextClass;
    }

    @Override
    public Object deserializeKey(String id, DeserializationContext context) {
      return Ref.of(contextClass, id);
    }
  }
}
