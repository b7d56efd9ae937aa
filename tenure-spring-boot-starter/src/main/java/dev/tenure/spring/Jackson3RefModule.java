package dev.tenure.spring;

import dev.tenure.Ref;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.Deserializers;
import tools.jackson.databind.module.SimpleModule;

/** Makes Jackson 3 write a {@link Ref} as its id, and read it by its declared type. */
public final class Jackson3RefModule extends SimpleModule {
  private static final long serialVersionUID = 1;

  public Jackson3RefModule() {
    super("tenure");
    setMixInAnnotation(Ref.class, RefMixIn.class);
  }

  @Override
  public void setupModule(SetupContext context) {
    super.setupModule(context);
    context.addDeserializers(
        new Deserializers.Base() {
          @Override
          public @Nullable ValueDeserializer<?> findBeanDeserializer(
              JavaType type, DeserializationConfig config, BeanDescription.Supplier description) {
            return type.hasRawClass(Ref.class) ? new IdDeserializer(getContextClass(type)) : null;
          }

          @Override
          public boolean hasDeserializerFor(DeserializationConfig config, Class<?> type) {
            return type == Ref.class;
          }
        });
    context.addKeyDeserializers((type, config, description) ->
        type.hasRawClass(Ref.class) ? new IdKeyDeserializer(getContextClass(type)) : null);
  }

  private static Class<?> getContextClass(JavaType refType) {
    return refType.containedTypeOrUnknown(0).getRawClass();
  }

  private static final class IdDeserializer extends ValueDeserializer<Object> {
    private final Class<?> contextClass;

    IdDeserializer(Class<?> contextClass) {
      this.contextClass = contextClass;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return parser.hasToken(JsonToken.VALUE_STRING)
          ? Ref.of(contextClass, parser.getString())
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
