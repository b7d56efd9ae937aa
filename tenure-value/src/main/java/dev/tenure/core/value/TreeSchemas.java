package dev.tenure.core.value;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Describes {@linkplain Trees trees} in JSON Schema 2020-12: those that {@link TreeDecoder} writes,
 * and the same forms as input of {@link TreeEncoder}. For one thread.
 */
public final class TreeSchemas {
  /** Whether a schema is that of an argument or of a result. */
  public enum Direction {
    INPUT,
    OUTPUT
  }

  private record DefinitionKey(ValueType type, Direction direction) {}

  /** Ends the expansion of a class such as {@code Node<T>} with a {@code Node<List<T>>}. */
  private static final int MAX_TYPE_SIZE = 8;

  private static final Map<String, Object> ANY = Map.of();
  private static final Map<String, Object> NULL = Map.of("type", "null");
  private static final Map<String, Object> STRING = Map.of("type", "string");

  private final ValueCodecs codecs;
  private final Function<Class<?>, Map<String, Object>> scalarSchemas;
  private final Function<Class<?>, TreeMembers> membersByClass;
  private final String referencePrefix;
  private final Map<DefinitionKey, String> names = new HashMap<>();
  private final SortedMap<String, Object> definitions = new TreeMap<>();

  /**
   * Creates an instance without definitions.
   *
   * @param scalarSchemas describes a scalar class of the JDK, or {@code byte[]}
   * @param referencePrefix precedes the name of a definition in a {@code $ref}
   */
  public TreeSchemas(
      ValueCodecs codecs,
      Function<Class<?>, Map<String, Object>> scalarSchemas,
      Function<Class<?>, TreeMembers> membersByClass,
      String referencePrefix) {
    this.codecs = codecs;
    this.scalarSchemas = scalarSchemas;
    this.membersByClass = membersByClass;
    this.referencePrefix = referencePrefix;
  }

  /** Returns the named schemas to which the results of {@link #describeType} refer. */
  public SortedMap<String, Object> getDefinitions() {
    return definitions;
  }

  /** Returns the schema of {@code type}, which includes null unless the type is primitive. */
  public Map<String, Object> describeType(ValueType type, Direction direction) {
    if (type.rawClass() == void.class || type.rawClass() == Void.class) {
      return NULL;
    }
    Map<String, Object> schema = describeContent(type, direction);
    if (type.rawClass().isPrimitive() || schema.isEmpty()) {
      return schema;
    } else if (schema.get("type") instanceof String name) {
      Map<String, Object> nullable = new TreeMap<>(schema);
      nullable.put("type", List.of(name, "null"));
      return nullable;
    }
    return Map.of("anyOf", List.of(schema, NULL));
  }

  /** Returns the schema of an object. {@code required} has names of {@code properties}. */
  public static Map<String, Object> describeObject(
      Map<String, ?> properties, List<String> required, boolean allowsOtherMembers) {
    Map<String, Object> schema = new LinkedHashMap<>();
    schema.put("type", "object");
    schema.put("properties", properties);
    if (!required.isEmpty()) {
      schema.put("required", required);
    }
    if (!allowsOtherMembers) {
      schema.put("additionalProperties", false);
    }
    return schema;
  }

  private Map<String, Object> describeContent(ValueType type, Direction direction) {
    Class<?> rawClass = type.rawClass();
    ValueCodec codec = codecs.getCodec(type);
    if (codec instanceof ScalarCodec || rawClass == byte[].class) {
      return scalarSchemas.apply(rawClass);
    } else if (codec instanceof OptionalCodec) {
      return describeContent(type.getArgument(0), direction);
    } else if (codec instanceof ArrayCodec || codec instanceof CollectionCodec) {
      return describeArray(describeType(type.getArgument(0), direction));
    } else if (codec instanceof MapCodec) {
      return describeMap(type, direction);
    } else if (codec instanceof ContextCodec) {
      return describeContextKey(rawClass);
    } else if (codec instanceof RefCodec) {
      return describeContextKey(Trees.getReferencedClass(type));
    } else if (codec instanceof EnumCodec constants) {
      List<?> constantNames = List.copyOf(constants.getConstantsByName().keySet());
      return define(
          type,
          Direction.OUTPUT,
          () -> new TreeMap<>(Map.of("type", "string", "enum", constantNames)));
    } else if (measureType(type) > MAX_TYPE_SIZE) {
      return ANY;
    } else if (codec instanceof StructCodec) {
      return define(type, direction, () -> describeStruct(type, direction, Map.of()));
    }
    return codecs.getCatalog().allowsClass(rawClass)
        ? define(type, direction, () -> describeSubtypes(type, direction))
        : ANY;
  }

  private static int measureType(ValueType type) {
    return 1 + type.arguments().stream().mapToInt(TreeSchemas::measureType).sum();
  }

  private static Map<String, Object> describeArray(Map<String, Object> elements) {
    return new TreeMap<>(Map.of("type", "array", "items", elements));
  }

  private Map<String, Object> describeMap(ValueType type, Direction direction) {
    ValueType keyType = type.getArgument(0);
    Map<String, Object> values = describeType(type.getArgument(1), direction);
    Map<String, Object> object =
        new TreeMap<>(Map.of("type", "object", "additionalProperties", values));
    if (Trees.hasTextForm(codecs.getCodec(keyType))) {
      return object;
    }
    List<?> pair = List.of(describeType(keyType, direction), values);
    Map<String, Object> pairs =
        describeArray(
            new TreeMap<>(
                Map.of("type", "array", "prefixItems", pair, "minItems", 2, "maxItems", 2)));
    return keyType.rawClass() == Object.class ? Map.of("anyOf", List.of(object, pairs)) : pairs;
  }

  private Map<String, Object> describeContextKey(Class<?> declaredClass) {
    if (StoredNames.isContextClass(declaredClass)) {
      String description = "The id of a context of the class " + declaredClass.getSimpleName();
      return new TreeMap<>(Map.of("type", "string", "description", description));
    }
    return describeAlternatives(
        Trees.listNamedClasses(codecs, declaredClass).stream()
            .filter(StoredNames::isContextClass)
            .map(subclass -> describeWrapper(declaredClass, subclass, STRING))
            .toList());
  }

  private Map<String, Object> describeSubtypes(ValueType type, Direction direction) {
    Class<?> declaredClass = type.rawClass();
    List<Map<String, Object>> alternatives = new ArrayList<>();
    if (codecs.findStructProblem(declaredClass) == null) {
      alternatives.add(describeStruct(type, direction, Map.of()));
    }
    for (Class<?> subclass : Trees.listNamedClasses(codecs, declaredClass)) {
      if (StoredNames.isContextClass(subclass)) {
        alternatives.add(describeWrapper(declaredClass, subclass, STRING));
      } else if (subclass.isEnum()) {
        Map<String, Object> constants = describeContent(ValueType.of(subclass), direction);
        alternatives.add(describeWrapper(declaredClass, subclass, constants));
      } else if (subclass != declaredClass && codecs.findStructProblem(subclass) == null) {
        ValueType subtype =
            direction == Direction.INPUT
                ? TypeArguments.inferSubtype(type, subclass)
                : ValueType.of(subclass);
        alternatives.add(
            describeStruct(subtype, direction, describeTypeMember(declaredClass, subclass)));
      }
    }
    return describeAlternatives(alternatives);
  }

  private static Map<String, Object> describeAlternatives(List<Map<String, Object>> alternatives) {
    return switch (alternatives.size()) {
      case 0 -> Map.of("not", ANY);
      case 1 -> alternatives.getFirst();
      default -> Map.of("anyOf", alternatives);
    };
  }

  private Map<String, Object> describeTypeMember(Class<?> declaredClass, Class<?> subclass) {
    return Map.of(
        Trees.TYPE_MEMBER, Map.of("const", Trees.selectName(codecs, declaredClass, subclass)));
  }

  private Map<String, Object> describeWrapper(
      Class<?> declaredClass, Class<?> subclass, Map<String, Object> value) {
    Map<String, Object> properties = new TreeMap<>(describeTypeMember(declaredClass, subclass));
    properties.put(Trees.VALUE_MEMBER, value);
    return describeObject(properties, List.copyOf(properties.keySet()), false);
  }

  /** A result may gain members in a deployment, so only the schema of an argument is closed. */
  private Map<String, Object> describeStruct(
      ValueType type, Direction direction, Map<String, Object> typeMember) {
    Map<String, Object> properties = new LinkedHashMap<>(typeMember);
    List<String> required = new ArrayList<>(typeMember.keySet());
    boolean isInput = direction == Direction.INPUT;
    try {
      TreeMembers members = membersByClass.apply(type.rawClass());
      Map<Field, ValueType> resolvedTypes = type.listFields();
      StructCodec codec = (StructCodec) codecs.getExactCodec(type);
      List<StructMembers.Member> declaredMembers =
          new ArrayList<>(codec.getMembers().listMembers());
      declaredMembers.sort(Comparator.comparingInt(StructMembers.Member::index));
      for (StructMembers.Member member : declaredMembers) {
        String field = member.field().getName();
        String name = (isInput ? members.inputNames() : members.outputNames()).get(field);
        ValueType declared = member.codec().getType();
        if (name != null) {
          ValueType memberType =
              isInput ? resolvedTypes.getOrDefault(member.field(), declared) : declared;
          properties.put(name, describeType(memberType, direction));
          if (!isInput || members.requiredFields().contains(field)) {
            required.add(name);
          }
        } else if (isInput && members.outputNames().containsKey(field)) {
          properties.put(members.outputNames().get(field), Map.of("description", "Ignored"));
        }
      }
      return describeObject(properties, required, !isInput || members.ignoresUnknownMembers());
    } catch (IllegalArgumentException e) {
      return new TreeMap<>(Map.of("not", ANY, "description", String.valueOf(e.getMessage())));
    }
  }

  /** Returns a reference to the definition of {@code type}, which {@code schema} may use itself. */
  private Map<String, Object> define(
      ValueType type, Direction direction, Supplier<Map<String, Object>> schema) {
    DefinitionKey key = new DefinitionKey(type, direction);
    String name = names.get(key);
    if (name == null) {
      String base = formatName(type) + (direction == Direction.INPUT ? "Input" : "");
      name = base;
      for (int number = 2; definitions.containsKey(name); number++) {
        name = base + number;
      }
      names.put(key, name);
      definitions.put(name, ANY);
      definitions.put(name, schema.get());
    }
    return Map.of("$ref", referencePrefix + name);
  }

  private static String formatName(ValueType type) {
    String arguments =
        type.arguments().stream().map(TreeSchemas::formatName).collect(Collectors.joining("And"));
    return type.rawClass().getSimpleName().replaceAll("[^A-Za-z0-9_]", "_")
        + (arguments.isEmpty() ? "" : "Of" + arguments);
  }
}
