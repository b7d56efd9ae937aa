package dev.tenure.core.value;

import dev.tenure.core.unit.ContextKey;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAmount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Encodes {@linkplain Trees trees} as consecutive values of declared types. For one thread.
 *
 * <p>Each tree has a codec and a type. The codec is that of the declaration, by which a node
 * decodes the value. The type says what the tree means, and is narrower where the declaration has a
 * type variable: 5 is a {@code Long} for the {@code K} of a {@code Repository<Long, String>}.
 */
public final class TreeEncoder {
  /** Converts a string, number or boolean to a scalar class of the JDK, or to {@code byte[]}. */
  @FunctionalInterface
  public interface ScalarParser {
    /** Returns null if {@code scalar} does not denote a {@code type}. */
    @Nullable Object parseScalar(Object scalar, Class<?> type);
  }

  /** A number that no single class holds exactly. Its {@code toString} is its text. */
  public interface NumberLiteral {
    /** Returns the value for a declared type that leaves the class open. */
    Number getDefaultValue();
  }

  /** A member of a struct type, with its resolved {@code type} and its encoded default value. */
  private record InputMember(
      StructMembers.Member member, ValueType type, boolean isDerived, byte[] defaultValue) {}

  private record StructKey(StructCodec codec, ValueType type) {}

  private static final int MAX_EXCERPT_LENGTH = 60;

  private final ValueCodecs codecs;
  private final ScalarParser scalarParser;
  private final Function<Class<?>, TreeMembers> membersByClass;
  private final ValueWriter writer = new ValueWriter(Trees.NO_CONTEXTS, ValueWriter.Purpose.VALUE);

  /** The member names and list indexes that lead to the current tree. */
  private final Deque<Object> path = new ArrayDeque<>();

  /** The results of {@link #searchSubtype} by declared class, since a search visits every class. */
  private final Map<Class<?>, Map<@Nullable Object, Class<?>>> subtypesByName = new HashMap<>();

  private final Map<StructKey, List<InputMember>> membersByStruct = new HashMap<>();

  private boolean hasOmittedMembers;

  public TreeEncoder(
      ValueCodecs codecs,
      ScalarParser scalarParser,
      Function<Class<?>, TreeMembers> membersByClass) {
    this.membersByClass = membersByClass;
    this.codecs = codecs;
    this.scalarParser = scalarParser;
  }

  /**
   * Appends {@code tree} as a value of {@code resolvedType}, in the encoding of {@code
   * declaredType}.
   *
   * @throws InvalidValueException with the path from {@code name} to the part that does not fit
   */
  public void appendValue(
      String name, ValueType declaredType, ValueType resolvedType, @Nullable Object tree) {
    writeChild(name, codecs.getCodec(declaredType), resolvedType, tree);
  }

  public byte[] toByteArray() {
    return writer.toByteArray();
  }

  /** Returns whether a tree lacked a member that is neither an {@link Optional} nor derived. */
  public boolean hasOmittedMembers() {
    return hasOmittedMembers;
  }

  private void writeChild(
      Object pathStep, ValueCodec codec, ValueType type, @Nullable Object tree) {
    path.addLast(pathStep);
    if (path.size() > ValueCodec.MAX_DEPTH && (tree instanceof List || tree instanceof Map)) {
      throw createException("nested deeper than the limit of " + ValueCodec.MAX_DEPTH);
    }
    writeTree(codec, type, tree);
    if (writer.output.getSize() > ValueCodec.MAX_BYTES) {
      throw createException(
          "the encoded arguments exceed the limit of " + ValueCodec.MAX_BYTES + " bytes");
    }
    path.removeLast();
  }

  private void writeTree(ValueCodec codec, ValueType type, @Nullable Object tree) {
    if (codec instanceof PolymorphicCodec) {
      writeSubtype(codec.getType(), type, tree);
      return;
    } else if (tree == null) {
      writeNull(codec);
      return;
    }
    switch (codec) {
      case OptionalCodec unused -> {
        writer.output.writeByte(Tag.LIST).writeVarInt(1);
        writeTree(getArgumentCodec(codec, 0), type.getArgument(0), tree);
      }
      case ArrayCodec unused2 when type.rawClass() != byte[].class ->
          writeElements(codec, type, tree);
      case CollectionCodec unused3 -> writeElements(codec, type, tree);
      case MapCodec unused4 -> writeEntries(codec, type, tree);
      case StructCodec struct -> writeMembers(struct, type, requireMap(tree));
      case ContextCodec unused5 -> writeContextKey(Tag.CONTEXT, type.rawClass(), tree);
      case RefCodec unused6 -> writeContextKey(Tag.REF, Trees.getReferencedClass(type), tree);
      case EnumCodec constants -> writer.writeValue(codec, findConstant(constants, tree));
      default -> writer.writeValue(codec, parseScalar(codec, tree));
    }
  }

  private ValueCodec getArgumentCodec(ValueCodec codec, int index) {
    return codecs.getCodec(codec.getType().getArgument(index));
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

  private Object parseScalar(ValueCodec codec, Object tree) {
    Object value =
        codec.isInstance(tree) ? tree : scalarParser.parseScalar(tree, codec.getType().rawClass());
    if (value == null) {
      boolean isTime =
          Temporal.class.isAssignableFrom(codec.getType().rawClass())
              || TemporalAmount.class.isAssignableFrom(codec.getType().rawClass());
      throw createMismatch(codec.getType() + (isTime ? " in ISO 8601" : ""), tree);
    }
    return value;
  }

  private Object findConstant(EnumCodec codec, Object tree) {
    Object constant = codec.getConstantsByName().get(tree);
    if (constant == null) {
      throw createMismatch("one of " + codec.getConstantsByName().keySet(), tree);
    }
    return constant;
  }

  private void writeElements(ValueCodec codec, ValueType type, Object tree) {
    if (!(tree instanceof List<?> elements)) {
      throw createMismatch("an array", tree);
    }
    writeContainerHeader(codec, type, elements.size());
    ValueCodec elementCodec = getArgumentCodec(codec, 0);
    for (int index = 0; index < elements.size(); index++) {
      writeChild(index, elementCodec, type.getArgument(0), elements.get(index));
    }
  }

  private void writeContainerHeader(ValueCodec codec, ValueType type, int count) {
    int tag = selectContainerTag(type.rawClass());
    if (tag != Tag.LIST
        && codec instanceof ContainerCodec container
        && container.hasDeclaredOrder()) {
      container.getImpliedShape(tag).writeDeclaredOrderPrefix(writer);
    }
    writer.output.writeByte(tag).writeVarInt(count);
  }

  private static int selectContainerTag(Class<?> type) {
    if (SortedMap.class.isAssignableFrom(type)) {
      return Tag.SORTED_MAP;
    } else if (Map.class.isAssignableFrom(type)) {
      return SequencedMap.class.isAssignableFrom(type) ? Tag.LINKED_MAP : Tag.UNORDERED_MAP;
    } else if (SortedSet.class.isAssignableFrom(type)) {
      return Tag.SORTED_SET;
    } else if (Set.class.isAssignableFrom(type)) {
      return SequencedSet.class.isAssignableFrom(type) ? Tag.LINKED_SET : Tag.UNORDERED_SET;
    }
    return Tag.LIST;
  }

  private void writeEntries(ValueCodec codec, ValueType type, Object tree) {
    Collection<?> pairs =
        tree instanceof List<?> list
            ? list
            : requireMap(tree).entrySet().stream()
                .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
                .toList();
    writeContainerHeader(codec, type, pairs.size());
    ValueCodec keyCodec = getArgumentCodec(codec, 0);
    ValueCodec valueCodec = getArgumentCodec(codec, 1);
    Set<Object> keys = new HashSet<>();
    for (Object element : pairs) {
      if (!(element instanceof List<?> pair) || pair.size() != 2) {
        throw createMismatch("a pair [key, value]", element);
      }
      Object pathStep = pair.get(0) instanceof String key ? key : (Object) keys.size();
      int keyOffset = writer.output.getSize();
      writeChild(pathStep, keyCodec, type.getArgument(0), pair.get(0));
      if (!keys.add(identifyKey(type, pair.get(0), keyOffset))) {
        throw createMismatch("each key once", pair.get(0));
      }
      writeChild(pathStep, valueCodec, type.getArgument(1), pair.get(1));
    }
  }

  /** Returns an object that is equal for the keys that a map of {@code mapType} would merge. */
  private Object identifyKey(ValueType mapType, @Nullable Object key, int keyOffset) {
    ValueType keyType = mapType.getArgument(0);
    if (key != null
        && keyType.rawClass() == BigDecimal.class
        && SortedMap.class.isAssignableFrom(mapType.rawClass())) {
      return ((BigDecimal) parseScalar(codecs.getCodec(keyType), key)).stripTrailingZeros();
    }
    return ByteBuffer.wrap(
        Arrays.copyOfRange(writer.output.getBuffer(), keyOffset, writer.output.getSize()));
  }

  private void writeMembers(StructCodec codec, ValueType type, Map<?, ?> tree) {
    TreeMembers names = membersByClass.apply(codec.getType().rawClass());
    for (Object name : tree.keySet()) {
      if (!names.acceptsMember(name)) {
        throw createMismatch("only the members " + names.inputNames().values(), name);
      }
    }
    List<InputMember> members =
        membersByStruct.computeIfAbsent(new StructKey(codec, type), this::resolveMembers);
    int countOffset = writer.output.writeByte(Tag.INPUT_STRUCT).getSize();
    InputConstructor constructor = codec.getInputConstructor();
    List<StructMembers.Member> hidden =
        members.stream()
            .map(InputMember::member)
            .filter(member ->
                constructor.isSettable(member)
                    && !names.inputNames().containsKey(member.field().getName()))
            .toList();
    int writtenCount = InputConstructor.writeHiddenMembers(hidden, writer.output);
    for (InputMember input : members) {
      StructMembers.Member member = input.member();
      if (hidden.contains(member)) {
        continue;
      }
      String name = names.inputNames().get(member.field().getName());
      if (name == null || !tree.containsKey(name)) {
        if (name != null && names.requiredFields().contains(member.field().getName())) {
          throw createException("the member '" + name + "' is missing");
        }
        // It gets its default value, as from a Java client whose class predates the member.
        hasOmittedMembers |=
            name != null && !input.isDerived() && input.type().rawClass() != Optional.class;
        if (input.isDerived() || input.type().rawClass() != Optional.class) {
          continue;
        }
      }
      Object value = name == null ? null : tree.get(name);
      int memberOffset = writer.output.getSize();
      int valueOffset = writer.output.writeInt(member.id()).getSize();
      writeChild(
          name == null ? member.field().getName() : name, member.codec(), input.type(), value);
      // A Java client omits defaults too, so an idempotency key sees the same call from both.
      if (!input.isDerived() && isOutputEqual(valueOffset, input.defaultValue())) {
        writer.output.truncate(memberOffset);
      } else {
        writtenCount++;
      }
    }
    byte[] content = takeOutput(countOffset);
    writer.output.writeVarInt(writtenCount).writeRaw(content);
  }

  private List<InputMember> resolveMembers(StructKey struct) {
    InputConstructor constructor = struct.codec().getInputConstructor();
    Map<Field, ValueType> types = struct.type().listFields();
    List<InputMember> members = new ArrayList<>();
    for (StructMembers.Member member : struct.codec().getMembers().listMembers()) {
      int offset = writer.output.getSize();
      writer.writeValue(member.codec(), member.codec().getDefaultValue());
      members.add(
          new InputMember(
              member,
              types.getOrDefault(member.field(), member.codec().getType()),
              constructor.isDerived(member),
              takeOutput(offset)));
    }
    return members;
  }

  /** Removes the output from {@code offset} on, and returns it. */
  private byte[] takeOutput(int offset) {
    byte[] taken = Arrays.copyOfRange(writer.output.getBuffer(), offset, writer.output.getSize());
    writer.output.truncate(offset);
    return taken;
  }

  /** Returns whether the output from {@code offset} on equals {@code expected}. */
  private boolean isOutputEqual(int offset, byte[] expected) {
    return Arrays.equals(
        writer.output.getBuffer(), offset, writer.output.getSize(), expected, 0, expected.length);
  }

  /** Accepts a bare id where {@code declaredClass} determines the context's hierarchy. */
  private void writeContextKey(int tag, Class<?> declaredClass, Object tree) {
    boolean isBareId = StoredNames.isContextClass(declaredClass) && !(tree instanceof Map);
    Class<?> contextClass = isBareId ? declaredClass : findSubtype(declaredClass, requireMap(tree));
    Object id = isBareId ? tree : getWrappedValue(requireMap(tree));
    if (!StoredNames.isContextClass(contextClass) || !(id instanceof String text)) {
      throw createMismatch("the id of a " + declaredClass.getSimpleName() + " as a string", id);
    }
    new ContextKey(StoredNames.getRootClassId(contextClass), text)
        .writeTo(writer.output.writeByte(tag));
  }

  private Object getWrappedValue(Map<?, ?> tree) {
    Object value = tree.get(Trees.VALUE_MEMBER);
    if (value == null || tree.size() != 2) {
      throw createMismatch("the members " + Trees.TYPE_MEMBER + " and " + Trees.VALUE_MEMBER, tree);
    }
    return value;
  }

  private void writeSubtype(ValueType declaredType, ValueType type, @Nullable Object tree) {
    Class<?> rawClass = type.rawClass();
    if (tree == null && rawClass != Optional.class) {
      writer.output.writeByte(Tag.NULL);
    } else if (tree instanceof Map<?, ?> map
        && map.containsKey(Trees.TYPE_MEMBER)
        && (codecs.getCatalog().allowsClass(rawClass)
            || codecs.getCodec(type) instanceof PolymorphicCodec)) {
      writeNamedSubtype(type, map);
    } else if (tree != null && StoredNames.isContextClass(rawClass)) {
      writeContextKey(Tag.CONTEXT, rawClass, tree);
    } else if (codecs.findStructProblem(rawClass) == null && rawClass == declaredType.rawClass()) {
      writeTree(codecs.getExactCodec(declaredType), type, tree);
    } else if (codecs.findStructProblem(rawClass) == null
        || !(codecs.getCodec(type) instanceof PolymorphicCodec)) {
      writeWithClassId(type, tree);
    } else if (tree instanceof NumberLiteral literal) {
      writeSubtype(declaredType, type, literal.getDefaultValue());
    } else if (tree != null && rawClass.isAssignableFrom(BuiltInClasses.getStoredClass(tree))) {
      writeWithClassId(ValueType.of(BuiltInClasses.getStoredClass(tree)), tree);
    } else {
      throw createMismatch(
          "an object whose " + Trees.TYPE_MEMBER + " is a subtype of " + type, tree);
    }
  }

  private void writeNamedSubtype(ValueType type, Map<?, ?> tree) {
    Class<?> subclass = findSubtype(type.rawClass(), tree);
    if (StoredNames.isContextClass(subclass)) {
      writeContextKey(Tag.CONTEXT, type.rawClass(), tree);
      return;
    }
    Map<?, ?> members = new LinkedHashMap<>(tree);
    members.remove(Trees.TYPE_MEMBER);
    writeWithClassId(
        TypeArguments.inferSubtype(type, subclass),
        subclass.isEnum() ? getWrappedValue(tree) : members);
  }

  private void writeWithClassId(ValueType type, @Nullable Object tree) {
    Class<?> storedClass = findStoredClass(type.rawClass());
    if (!codecs.isSelectable(storedClass)) {
      throw createException("a " + type + " cannot be passed as a type variable or supertype");
    }
    writer.output.writeByte(Tag.CLASS_ID).writeInt(StoredNames.getClassId(storedClass));
    ValueCodec codec = codecs.getExactCodec(ValueType.of(storedClass));
    if (codec instanceof ContainerCodec erased
        && codecs.getCodec(type) instanceof ContainerCodec resolved) {
      int tag = selectContainerTag(type.rawClass());
      if (!resolved.getImpliedShape(tag).equals(erased.getImpliedShape(tag))) {
        resolved.getImpliedShape(tag).writePrefix(writer);
      }
    }
    writeTree(codec, type, tree);
  }

  /** Returns what {@link BuiltInClasses#getStoredClass} returns for instances of {@code type}. */
  private static Class<?> findStoredClass(Class<?> type) {
    if (MapCodec.CLASSES.contains(type)) {
      return Map.class;
    } else if (!CollectionCodec.CLASSES.contains(type)) {
      return type;
    } else if (Set.class.isAssignableFrom(type)) {
      return Set.class;
    }
    return Queue.class.isAssignableFrom(type) ? Deque.class : List.class;
  }

  private Class<?> findSubtype(Class<?> declaredClass, Map<?, ?> tree) {
    return subtypesByName
        .computeIfAbsent(declaredClass, unused -> new HashMap<>())
        .computeIfAbsent(tree.get(Trees.TYPE_MEMBER), name -> searchSubtype(declaredClass, name));
  }

  /** Selects among the application's own classes. The name never reaches a class loader. */
  private Class<?> searchSubtype(Class<?> declaredClass, @Nullable Object name) {
    List<Class<?>> subtypes = Trees.listNamedClasses(codecs, declaredClass);
    List<Class<?>> matches = Trees.selectByName(subtypes, name);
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
