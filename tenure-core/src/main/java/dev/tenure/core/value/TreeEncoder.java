package dev.tenure.core.value;

import dev.tenure.core.unit.ContextKey;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Encodes {@linkplain Trees trees} as consecutive values of declared types. For one thread. */
public final class TreeEncoder {
  /** Converts a string, number or boolean to a scalar class of the JDK, or to {@code byte[]}. */
  @FunctionalInterface
  public interface ScalarParser {
    /** Returns null if {@code scalar} does not denote a {@code type}. */
    @Nullable Object parseScalar(Object scalar, Class<?> type);
  }

  private static final int MAX_EXCERPT_LENGTH = 60;

  private final ValueCodecs codecs;
  private final ScalarParser scalarParser;
  private final ValueWriter writer = new ValueWriter(Trees.NO_CONTEXTS, ValueWriter.Purpose.VALUE);

  /** The member names and list indexes that lead to the current tree. */
  private final Deque<Object> path = new ArrayDeque<>();

  /** The results of {@link #searchSubtype} by declared class, since a search visits every class. */
  private final Map<Class<?>, Map<@Nullable Object, Class<?>>> subtypesByName = new HashMap<>();

  public TreeEncoder(ValueCodecs codecs, ScalarParser scalarParser) {
    this.codecs = codecs;
    this.scalarParser = scalarParser;
  }

  /**
   * Appends {@code tree} as a value of {@code type}.
   *
   * @throws InvalidValueException with the path from {@code name} to the part that does not fit
   */
  public void appendValue(String name, ValueType type, @Nullable Object tree) {
    writeChild(name, codecs.getCodec(type), tree);
  }

  public byte[] toByteArray() {
    return writer.toByteArray();
  }

  private void writeChild(Object pathStep, ValueCodec codec, @Nullable Object tree) {
    path.addLast(pathStep);
    if (path.size() > ValueCodec.MAX_DEPTH) {
      throw createException("nested deeper than the limit of " + ValueCodec.MAX_DEPTH);
    }
    writeTree(codec, tree);
    path.removeLast();
  }

  private void writeTree(ValueCodec codec, @Nullable Object tree) {
    ValueType type = codec.getType();
    if (tree == null) {
      writeNull(codec);
      return;
    }
    switch (codec) {
      case OptionalCodec _ -> {
        writer.output.writeByte(Tag.LIST).writeVarInt(1);
        writeTree(codecs.getCodec(type.getArgument(0)), tree);
      }
      case ArrayCodec _ when type.rawClass() != byte[].class -> writeElements(type, tree);
      case CollectionCodec _ -> writeElements(type, tree);
      case MapCodec _ -> writeEntries(type, tree);
      case StructCodec struct -> writeMembers(struct, requireMap(tree));
      case ContextCodec _ -> writeContextKey(Tag.CONTEXT, type.rawClass(), tree);
      case RefCodec _ -> writeContextKey(Tag.REF, Trees.getReferencedClass(codec), tree);
      case PolymorphicCodec _ -> writeSubtype(type, tree);
      case EnumCodec constants -> writer.writeValue(codec, findConstant(constants, tree));
      default -> writeScalar(codec, tree);
    }
  }

  private void writeNull(ValueCodec codec) {
    if (codec.isPrimitive()) {
      throw createMismatch(codec.getType(), null);
    } else if (codec instanceof OptionalCodec) {
      writer.output.writeByte(Tag.LIST).writeVarInt(0);
    } else {
      writer.output.writeByte(Tag.NULL);
    }
  }

  private void writeScalar(ValueCodec codec, Object tree) {
    Object value =
        codec.isInstance(tree) ? tree : scalarParser.parseScalar(tree, codec.getType().rawClass());
    if (value == null) {
      throw createMismatch(codec.getType(), tree);
    }
    writer.writeValue(codec, value);
  }

  private Object findConstant(EnumCodec codec, Object tree) {
    Object constant = codec.getConstantsByName().get(tree);
    if (constant == null) {
      throw createMismatch("one of " + codec.getConstantsByName().keySet(), tree);
    }
    return constant;
  }

  private void writeElements(ValueType type, Object tree) {
    if (!(tree instanceof List<?> elements)) {
      throw createMismatch("an array", tree);
    }
    int setTag =
        SequencedSet.class.isAssignableFrom(type.rawClass()) ? Tag.LINKED_SET : Tag.UNORDERED_SET;
    int tag = Set.class.isAssignableFrom(type.rawClass()) ? setTag : Tag.LIST;
    writer.output.writeByte(tag).writeVarInt(elements.size());
    ValueCodec elementCodec = codecs.getCodec(type.getArgument(0));
    for (int index = 0; index < elements.size(); index++) {
      writeChild(index, elementCodec, elements.get(index));
    }
  }

  private void writeEntries(ValueType type, Object tree) {
    Collection<?> pairs =
        tree instanceof List<?> list
            ? list
            : requireMap(tree).entrySet().stream()
                .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
                .toList();
    boolean isSequenced = SequencedMap.class.isAssignableFrom(type.rawClass());
    writer
        .output
        .writeByte(isSequenced ? Tag.LINKED_MAP : Tag.UNORDERED_MAP)
        .writeVarInt(pairs.size());
    ValueCodec keyCodec = codecs.getCodec(type.getArgument(0));
    ValueCodec valueCodec = codecs.getCodec(type.getArgument(1));
    int index = 0;
    for (Object element : pairs) {
      if (!(element instanceof List<?> pair) || pair.size() != 2) {
        throw createMismatch("a pair [key, value]", element);
      }
      Object pathStep = pair.get(0) instanceof String key ? key : (Object) index;
      writeChild(pathStep, keyCodec, pair.get(0));
      writeChild(pathStep, valueCodec, pair.get(1));
      index++;
    }
  }

  private void writeMembers(StructCodec codec, Map<?, ?> tree) {
    List<StructMembers.Member> members = codec.getMembers().listMembers();
    List<String> names = codec.getMembers().listNames();
    for (Object name : tree.keySet()) {
      if (!names.contains(name)) {
        throw createMismatch("only the members " + names, name);
      }
    }
    writer.output.writeByte(Tag.STRUCT).writeVarInt(members.size());
    for (StructMembers.Member member : members) {
      String name = member.field().getName();
      if (!tree.containsKey(name) && !(member.codec() instanceof OptionalCodec)) {
        throw createException("the member '" + name + "' is missing");
      }
      writer.output.writeInt(member.id());
      writeChild(name, member.codec(), tree.get(name));
    }
  }

  private void writeContextKey(int tag, Class<?> declaredClass, Object tree) {
    boolean isBareId = StoredNames.isContextClass(declaredClass);
    Class<?> contextClass = isBareId ? declaredClass : findSubtype(declaredClass, requireMap(tree));
    Object id = isBareId ? tree : requireMap(tree).get(Trees.VALUE_MEMBER);
    if (!StoredNames.isContextClass(contextClass) || !(id instanceof String text)) {
      throw createMismatch("the id of a " + declaredClass.getSimpleName() + " as a string", id);
    }
    new ContextKey(StoredNames.getRootClassId(contextClass), text)
        .writeTo(writer.output.writeByte(tag));
  }

  private void writeSubtype(ValueType type, Object tree) {
    Class<?> declaredClass = type.rawClass();
    if (tree instanceof Map<?, ?> map && map.containsKey(Trees.TYPE_MEMBER)) {
      writeNamedSubtype(declaredClass, map);
    } else if (codecs.findStructProblem(declaredClass) == null) {
      writeTree(codecs.getExactCodec(type), tree);
    } else if (declaredClass.isAssignableFrom(BuiltInClasses.getStoredClass(tree))) {
      writeWithClassId(BuiltInClasses.getStoredClass(tree), tree);
    } else {
      throw createMismatch(
          "an object whose " + Trees.TYPE_MEMBER + " is a subtype of " + type, tree);
    }
  }

  private void writeNamedSubtype(Class<?> declaredClass, Map<?, ?> tree) {
    Class<?> subtype = findSubtype(declaredClass, tree);
    if (StoredNames.isContextClass(subtype)) {
      writeContextKey(Tag.CONTEXT, declaredClass, tree);
      return;
    }
    Map<?, ?> members = new LinkedHashMap<>(tree);
    members.remove(Trees.TYPE_MEMBER);
    Object constant = subtype.isEnum() ? tree.get(Trees.VALUE_MEMBER) : null;
    writeWithClassId(subtype, constant != null ? constant : members);
  }

  private void writeWithClassId(Class<?> storedClass, Object tree) {
    writer.output.writeByte(Tag.CLASS_ID).writeInt(StoredNames.getClassId(storedClass));
    writeTree(codecs.getExactCodec(ValueType.of(storedClass)), tree);
  }

  private Class<?> findSubtype(Class<?> declaredClass, Map<?, ?> tree) {
    return subtypesByName
        .computeIfAbsent(declaredClass, _ -> new HashMap<>())
        .computeIfAbsent(tree.get(Trees.TYPE_MEMBER), name -> searchSubtype(declaredClass, name));
  }

  /** Selects among the application's own classes. The name never reaches a class loader. */
  private Class<?> searchSubtype(Class<?> declaredClass, @Nullable Object name) {
    List<Class<?>> subtypes =
        codecs.getCatalog().listClasses().stream().filter(declaredClass::isAssignableFrom).toList();
    List<Class<?>> matches =
        subtypes.stream()
            .filter(type -> type.getName().equals(name) || type.getSimpleName().equals(name))
            .toList();
    if (matches.size() != 1) {
      List<String> names = subtypes.stream().map(Class::getName).toList();
      throw createMismatch(Trees.TYPE_MEMBER + " to name one of " + names, name);
    }
    return matches.getFirst();
  }

  private Map<?, ?> requireMap(Object tree) {
    if (!(tree instanceof Map<?, ?> map)) {
      throw createMismatch("an object", tree);
    }
    return map;
  }

  private InvalidValueException createMismatch(Object expected, @Nullable Object tree) {
    String text = tree instanceof String ? "\"" + tree + "\"" : String.valueOf(tree);
    String excerpt =
        text.length() > MAX_EXCERPT_LENGTH ? text.substring(0, MAX_EXCERPT_LENGTH) + "..." : text;
    return createException("expected " + expected + ", got " + excerpt);
  }

  private InvalidValueException createException(String problem) {
    String location =
        path.stream()
            .map(step -> step instanceof Integer ? "[" + step + "]" : "." + step)
            .collect(Collectors.joining());
    return new InvalidValueException(location.substring(1) + ": " + problem);
  }
}
