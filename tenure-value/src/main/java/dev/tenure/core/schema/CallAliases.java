package dev.tenure.core.schema;

import dev.tenure.core.codec.MalformedDataException;
import dev.tenure.core.unit.ContextKey;
import dev.tenure.core.value.CanonicalValues;
import dev.tenure.core.value.EncodedArguments;
import dev.tenure.core.value.StoredNames;
import dev.tenure.core.value.TypeSurvey;
import dev.tenure.core.value.ValueType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Computes the {@linkplain KeyFingerprints#aliasHashes aliases} of a call: the hashes of the other
 * payloads in which a client can send it. Those name another declaration of the method, have
 * another routing hint for a creation, or have sets in place of lists. Thread-safe.
 */
public final class CallAliases {
  /** Bounds the hashes of one call. Overridden declarations precede overriding ones. */
  private static final int MAX_DECLARATION_COUNT = 8;

  private record MethodKey(int rootClassId, int methodId) {}

  /** The declared types within the arguments of one method. */
  private record ArgumentTypes(
      boolean admitsSetsAndLists, Map<Integer, ValueType> typesByMemberId) {}

  private final Schema schema;
  private final Map<MethodModel, ArgumentTypes> argumentTypesByMethod = new ConcurrentHashMap<>();
  private final Map<MethodKey, Set<MethodModel>> declarationsByMethod = new HashMap<>();

  public CallAliases(Schema schema) {
    this.schema = schema;
    addDeclarations(/* includesOverrides= */ false);
    addDeclarations(/* includesOverrides= */ true);
  }

  /** Returns the alias hashes of the encoded {@link Invocation} {@code payload}. */
  public List<Long> computeAliasHashes(byte[] payload) {
    try {
      Invocation call = Invocation.decode(payload);
      MethodModel method = schema.findMethod(call.methodId());
      return method == null || call.kind() == Invocation.Kind.SYSTEM_EVENT
          ? List.of()
          : computeAliasHashes(call, method);
    } catch (MalformedDataException unused) {
      return List.of(); // The run rejects this payload.
    }
  }

  private List<Long> computeAliasHashes(Invocation call, MethodModel method) {
    Set<Long> hashes = new LinkedHashSet<>();
    ContextKey target = call.target();
    addSetAlias(call, method, hashes);
    if (method.isConstructor()) {
      String hint = EncodedArguments.findFirstString(call.arguments(), method.getParameterTypes());
      for (String id : List.of(Objects.toString(hint, ""), "")) {
        if (!id.equals(target.getId())) {
          addAlias(call, new ContextKey(target.getClassId(), id), method, call.arguments(), hashes);
        }
      }
    }
    MethodKey key = new MethodKey(target.getClassId(), method.getId());
    for (MethodModel other : declarationsByMethod.getOrDefault(key, Set.of())) {
      List<ValueType> types = method.getParameterTypes();
      byte[] arguments =
          EncodedArguments.convertArguments(call.arguments(), types, other.getParameterTypes());
      addAlias(call, target, other, arguments, hashes);
    }
    return List.copyOf(hashes);
  }

  private void addAlias(
      Invocation call, ContextKey target, MethodModel method, byte[] arguments, Set<Long> hashes) {
    Invocation alias =
        new Invocation(call.kind(), target, method.getId(), Fingerprints.NONE, arguments, 0, 0);
    hashes.add(CallFingerprint.hashCall(alias, CanonicalValues.canonicalizeArguments(arguments)));
    addSetAlias(alias, method, hashes);
  }

  private ArgumentTypes surveyArguments(MethodModel method) {
    List<ValueType> types =
        method.getParameterTypes().stream()
            .flatMap(type -> TypeSurvey.of(schema.getCodecs().getCodec(type)).listTypes().stream())
            .toList();
    Map<Integer, ValueType> typesByMemberId = new HashMap<>();
    // A name that two classes share can only cost an alias: no call has a set where it cannot.
    for (ValueType type : types) {
      if (!type.rawClass().isArray()
          && !type.rawClass().isPrimitive()
          && !StoredNames.isContextClass(type.rawClass())) {
        type.listFields()
            .forEach((field, fieldType) ->
                typesByMemberId.merge(
                    StoredNames.computeId(StoredNames.getStoredName(field)),
                    fieldType,
                    (first, second) -> CanonicalValues.admitsSetsAndLists(first) ? first : second));
      }
    }
    return new ArgumentTypes(
        types.stream().anyMatch(CanonicalValues::admitsSetsAndLists), typesByMemberId);
  }

  private void addSetAlias(Invocation call, MethodModel method, Set<Long> hashes) {
    ArgumentTypes types = argumentTypesByMethod.computeIfAbsent(method, this::surveyArguments);
    if (types.admitsSetsAndLists) {
      byte[] withSets =
          CanonicalValues.canonicalizeListsAsSets(
              call.arguments(), method.getParameterTypes(), types.typesByMemberId);
      if (!Arrays.equals(withSets, CanonicalValues.canonicalizeArguments(call.arguments()))) {
        hashes.add(CallFingerprint.hashCall(call, withSets));
      }
    }
  }

  private void addDeclarations(boolean includesOverrides) {
    for (ClassModel model : schema.getClasses()) {
      Map<Executable, MethodModel> methods = new HashMap<>();
      schema.listEntryPoints(model).forEach(method -> methods.put(method.getExecutable(), method));
      for (List<Method> overrides : PublicMethods.groupOverrides(model.getType())) {
        List<MethodModel> group =
            overrides.stream().filter(methods::containsKey).map(methods::get).toList();
        for (int index = 0; index < group.size(); index++) {
          MethodKey key = new MethodKey(model.getRootId(), group.get(index).getId());
          for (MethodModel other :
              includesOverrides
                  ? group.subList(0, index)
                  : group.subList(index + 1, group.size())) {
            Set<MethodModel> others =
                declarationsByMethod.computeIfAbsent(key, unused -> new LinkedHashSet<>());
            if (others.size() < MAX_DECLARATION_COUNT) {
              others.add(other);
            }
          }
        }
      }
    }
  }
}
