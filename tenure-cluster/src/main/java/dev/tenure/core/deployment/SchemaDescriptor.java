package dev.tenure.core.deployment;

import dev.tenure.core.codec.ByteReader;
import dev.tenure.core.codec.ByteWriter;
import dev.tenure.core.execution.Drop;
import dev.tenure.core.execution.FormerCall;
import dev.tenure.core.execution.RegionalRules;
import dev.tenure.core.execution.VersionHistory;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.core.value.Sharing;
import dev.tenure.core.value.StoredNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes, without the classes themselves, everything that an application may have stored, and
 * every version of its methods that a client or a pending follow-up event may call.
 *
 * <p>A deployment rewrites only dropped state, so the values of a removed field stay in the store,
 * as do those in timers and stored outcomes. The stored descriptor therefore keeps removed classes
 * and members as <em>retired</em>, and a later version cannot reuse their names with other types.
 */
final class SchemaDescriptor {
  /**
   * Format 1 has no calls, no drops, and only the classes in fields. Format 3 adds the former
   * constants, those of results, and the {@link Sharing} of each class. Format 4 adds the classes
   * with lost identity. It can end with the {@link QueuedValues}, which cluster version 8 ignores.
   */
  private static final int FORMAT_VERSION = 4;

  private final Map<String, StoredClass> classes = new TreeMap<>();
  private final Map<StoredCall.Key, StoredCall> calls = new LinkedHashMap<>();

  /**
   * Whether any version has used {@code PriorityQueue}, which a declared {@code Queue} may then
   * hold.
   */
  private final boolean usesPriorityQueue;

  private StoredIdentities identities;

  /** Null if an earlier release stored this descriptor, until {@link #upgradeFormat}. */
  private @Nullable QueuedValues queuedValues;

  /** The drops whose purge has not finished. */
  private final List<Drop> pendingDrops = new ArrayList<>();

  /**
   * The fields that were ever purged, each as a {@link Drop.Kind#ERASED_FIELD} or {@link
   * Drop.Kind#ERASED_MEMBER}, and the components that the {@link SuppliedComponentCheck} has found
   * unsupplied.
   */
  private final Set<Drop> erasedFields = new LinkedHashSet<>();

  SchemaDescriptor(
      Collection<StoredClass> classes,
      Collection<StoredCall> calls,
      boolean usesPriorityQueue,
      StoredIdentities identities,
      @Nullable QueuedValues queuedValues) {
    this.identities = identities;
    this.queuedValues = queuedValues;
    this.usesPriorityQueue = usesPriorityQueue;
    classes.forEach(type -> this.classes.put(type.storedName(), type));
    calls.forEach(call -> this.calls.put(call.getKey(), call));
  }

  static SchemaDescriptor of(Application application) {
    SchemaDescriptor descriptor =
        new DescriptorBuilder(
                application.code().getSchema(),
                application.code().getClasses(),
                CodeSurvey.of(application))
            .buildDescriptor();
    // As a first version, the application stores every component that it computes.
    ComponentSurvey.listComputedComponents(application.code().getClasses())
        .forEach(descriptor.erasedFields::add);
    return descriptor;
  }

  static boolean isCurrentFormat(byte[] bytes) {
    return bytes[0] >= FORMAT_VERSION && decode(bytes).queuedValues != null;
  }

  static SchemaDescriptor decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int formatVersion = reader.readFormatVersion("schema descriptor", FORMAT_VERSION);
    List<StoredClass> classes =
        reader.readList(input -> StoredClass.readFrom(input, formatVersion));
    if (formatVersion == 1) {
      return new SchemaDescriptor(classes, List.of(), false, StoredIdentities.EMPTY, null);
    }
    List<StoredCall> calls = reader.readList(StoredCall::readFrom);
    boolean usesPriorityQueue = reader.readBoolean();
    List<Drop> pendingDrops = reader.readList(Drop::readFrom);
    List<Drop> erasedFields = reader.readList(Drop::readFrom);
    SchemaDescriptor descriptor =
        new SchemaDescriptor(
            classes,
            calls,
            usesPriorityQueue,
            StoredIdentities.readFrom(reader, formatVersion),
            formatVersion >= 4 && reader.hasRemaining() ? QueuedValues.readFrom(reader) : null);
    descriptor.pendingDrops.addAll(pendingDrops);
    descriptor.erasedFields.addAll(erasedFields);
    return descriptor;
  }

  byte[] encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeList(classes.values(), StoredClass::writeTo)
            .writeList(calls.values(), StoredCall::writeTo)
            .writeBoolean(usesPriorityQueue)
            .writeList(pendingDrops, Drop::writeTo)
            .writeList(erasedFields, Drop::writeTo);
    identities.writeTo(writer);
    if (queuedValues != null) {
      queuedValues.writeTo(writer);
    }
    return writer.toByteArray();
  }

  /**
   * Returns the descriptor that an earlier release stored as {@code bytes}, or not at all,
   * completed by that of the {@code running} application, which is version {@code versionNumber}.
   */
  static SchemaDescriptor upgradeFormat(
      byte @Nullable [] bytes, SchemaDescriptor running, int versionNumber) {
    SchemaDescriptor stored =
        bytes == null
            ? new SchemaDescriptor(List.of(), List.of(), false, StoredIdentities.EMPTY, null)
            : decode(bytes);
    SchemaDescriptor upgraded =
        bytes == null || bytes[0] == 1 ? stored.completeFormatOne(running, versionNumber) : stored;
    upgraded.queuedValues =
        versionNumber > 1 ? running.getQueuedValues().withUnknownHistory() : running.queuedValues;
    if (versionNumber == 1) {
      upgraded.erasedFields.addAll(running.erasedFields);
    }
    if (bytes != null && bytes[0] == FORMAT_VERSION) {
      return upgraded;
    }
    running.classes.forEach((name, declared) ->
        upgraded.classes.computeIfPresent(name, (_, type) -> type.withKeyUse(declared.keyUse())));
    // No earlier format records whether a deployment has made a class lose its identity.
    Set<String> unknownClasses = new HashSet<>();
    if (versionNumber > 1) {
      unknownClasses.addAll(running.identities.sharingByClass().keySet());
      unknownClasses.addAll(stored.identities.sharingByClass().keySet());
      stored.classes.values().stream()
          .filter(
              type -> type.kind() == StoredClass.Kind.STRUCT && type.use() == StoredClass.Use.STATE)
          .forEach(type -> unknownClasses.add(type.storedName()));
    }
    upgraded.identities = stored.identities.completeFrom(running.identities, unknownClasses);
    return upgraded;
  }

  private SchemaDescriptor completeFormatOne(SchemaDescriptor running, int versionNumber) {
    // A version before the running one may have scheduled a timer for any method.
    Stream<StoredCall> followUps =
        running.calls.values().stream().map(call -> call.withoutFingerprint(versionNumber > 1));
    SchemaDescriptor completed =
        new SchemaDescriptor(
            running.classes.values(),
            Stream.concat(running.calls.values().stream(), followUps).toList(),
            running.usesPriorityQueue,
            identities,
            queuedValues);
    completed.mergeClasses(this, new DroppedNames(List.of(), this));
    return completed;
  }

  /**
   * Returns the descriptor to store once the application that {@code next} describes replaces this
   * one.
   *
   * @throws SchemaException if stored state or a pending follow-up event would change its meaning
   */
  SchemaDescriptor evolveTo(
      SchemaDescriptor next, Confirmations confirmations, CodeChanges codeChanges) {
    DroppedNames drops = new DroppedNames(confirmations.droppedNames(), this);
    Problems problems =
        new Problems(drops, new DroppedNames("--reuse-stored", confirmations.reusedNames(), this));
    classes
        .values()
        .forEach(
            new CompatibilityCheck(this, next, codeChanges.classChanges(), problems)::checkClass);
    StoredIdentities previous =
        confirmations.reusedNames().contains(SharingCheck.IDENTITY_NAME)
            ? identities.withoutLostIdentity()
            : identities;
    Set<String> lostClasses =
        new HashSet<>(
            ConstantCheck.checkConstants(
                previous, next.identities, codeChanges.mayLackConstants(), problems));
    lostClasses.addAll(SharingCheck.checkSharing(previous, next, problems));
    codeChanges.reportProblems(problems);
    CallCheck callCheck = new CallCheck(this, next, codeChanges.orderCheck(), problems);
    SchemaDescriptor evolved =
        new SchemaDescriptor(
            next.classes.values(),
            next.calls.values(),
            usesPriorityQueue || next.usesPriorityQueue,
            previous.evolveTo(next.identities, lostClasses),
            getQueuedValues()
                .evolveTo(
                    next.getQueuedValues(),
                    codeChanges.classChanges()::findNextLayout,
                    new TypeCompatibility(this, next),
                    problems));
    calls.forEach((key, call) ->
        evolved.calls.merge(key, callCheck.evolveCall(call), StoredCall::mergeHistory));
    evolved.mergeClasses(this, drops);
    SuppliedComponentCheck componentCheck =
        new SuppliedComponentCheck(this, codeChanges.classChanges(), problems);
    evolved.erasedFields.addAll(componentCheck.checkComponents(next, erasedFields));
    componentCheck.checkMessages(getQueuedValues().messageLayouts());
    problems.throwIfAny();
    evolved.erasedFields.addAll(erasedFields);
    Set<Drop> purged = listDrops().filter(this::isPurged).collect(Collectors.toSet());
    evolved.listDrops().filter(drop -> !purged.contains(drop)).forEach(evolved.pendingDrops::add);
    return evolved;
  }

  /**
   * The purges of stored formats up to 4 skipped each value that did not decode, and those up to 8
   * could leave an instance of a class without an owner. They left no record in {@link
   * #erasedFields}, so the next deployment repeats them.
   */
  private boolean isPurged(Drop drop) {
    return !pendingDrops.contains(drop)
        && ((drop.kind() != Drop.Kind.MEMBER && drop.kind() != Drop.Kind.CLASS)
            || erasedFields.contains(drop.withKind(Drop.Kind.ERASED_MEMBER)));
  }

  /** Compares only the descriptors, and not the code of the two versions. */
  SchemaDescriptor evolveTo(SchemaDescriptor next, List<String> droppedNames) {
    return evolveTo(next, Confirmations.ofDrops(droppedNames), CodeChanges.NONE);
  }

  private void mergeClasses(SchemaDescriptor previous, DroppedNames droppedNames) {
    for (StoredClass stored : previous.classes.values()) {
      StoredClass successor = classes.get(stored.storedName());
      boolean isDropped =
          (stored.kind() == StoredClass.Kind.CONTEXT
                  ? !isConcreteContext(stored.storedName())
                  : successor == null && stored.isOwningValue())
              && stored.status() != Status.DROPPED
              && droppedNames.matchName(stored.storedName(), stored.displayName());
      if (successor != null && stored.status() != Status.DROPPED) {
        StoredClass merged = successor.mergeHistory(stored, droppedNames);
        classes.put(stored.storedName(), isDropped ? merged.toRemoved(true) : merged);
      } else {
        classes.put(stored.storedName(), stored.toRemoved(isDropped));
      }
    }
  }

  Stream<Drop> listDrops() {
    return classes.values().stream().flatMap(StoredClass::listDrops);
  }

  /**
   * Returns this descriptor after the purge of its drops, which frees the names of context classes
   * and their fields. The name of a value's member stays reserved, since a retired field, whose
   * values no purge can decode, may contain it. So does the name of a class whose instances a
   * remaining field may hold, since those have no state.
   *
   * <p>Below version 9 the purge of a class stays repeatable, since a node of an earlier build can
   * release such an instance without deleting it.
   */
  SchemaDescriptor finishPurge(int activeVersion) {
    List<StoredClass> kept =
        classes.values().stream()
            .filter(type -> type.status() != Status.DROPPED || !isPurging(type) || mayBeHeld(type))
            .map(type -> type.isContext() ? type.removeDroppedMembers() : type)
            .toList();
    SchemaDescriptor purged =
        new SchemaDescriptor(kept, calls.values(), usesPriorityQueue, identities, queuedValues);
    purged.erasedFields.addAll(erasedFields);
    for (Drop drop : pendingDrops) {
      if (drop.kind() == Drop.Kind.FIELD) {
        purged.erasedFields.add(drop.withKind(Drop.Kind.ERASED_FIELD));
      } else if (drop.kind() == Drop.Kind.MEMBER
          || (drop.kind() == Drop.Kind.CLASS && activeVersion >= ClusterVersion.VERSION_9)) {
        purged.erasedFields.add(drop.withKind(Drop.Kind.ERASED_MEMBER));
      }
    }
    return purged;
  }

  /** Returns whether the class {@code type} is dropped, and its purge has not finished. */
  boolean isPurging(StoredClass type) {
    return type.listDrops().anyMatch(pendingDrops::contains);
  }

  private boolean mayBeHeld(StoredClass context) {
    return classes.values().stream()
        .filter(type -> type.status() != Status.DROPPED && type.use() == StoredClass.Use.STATE)
        .flatMap(type -> type.members().stream())
        .filter(member -> member.status() != Status.DROPPED)
        .anyMatch(
            member -> context.declaredTypes().stream().anyMatch(member.type()::mentionsClass));
  }

  /**
   * Returns what the runs of the application that {@code running} describes need from this
   * descriptor.
   */
  VersionHistory createHistory(SchemaDescriptor running) {
    List<FormerCall> formerCalls =
        calls.values().stream()
            .filter(call -> !running.calls.containsKey(call.getKey()) && !call.isFoundById())
            .map(StoredCall::toFormerCall)
            .toList();
    List<Drop> drops =
        Stream.of(
                listDrops()
                    .filter(drop -> drop.kind() == Drop.Kind.CLASS || pendingDrops.contains(drop)),
                erasedFields.stream(),
                listFormerOwners(running),
                classes.values().stream().flatMap(StoredClass::listUnassignedCollections))
            .flatMap(Function.identity())
            .toList();
    return new VersionHistory(
        formerCalls,
        drops,
        RegionalRules.NONE,
        List.of(),
        identities.listLostClassesOf(running.identities),
        Map.of());
  }

  /** Returns the fields of contexts that could hold contexts only before {@code running}. */
  private Stream<Drop> listFormerOwners(SchemaDescriptor running) {
    return running.classes.values().stream()
        .filter(declared -> declared.kind() == StoredClass.Kind.CONTEXT)
        .flatMap(declared -> {
          StoredClass stored = Objects.requireNonNull(classes.get(declared.storedName()));
          return declared.members().stream()
              .filter(member ->
                  !member.isOwning()
                      && Objects.requireNonNull(stored.findMember(member.storedName())).isOwning())
              .map(member ->
                  new Drop(
                      Drop.Kind.FORMER_OWNER,
                      StoredNames.computeId(declared.storedName()),
                      StoredNames.computeId(member.storedName())));
        });
  }

  /** Returns whether a field or a pending follow-up event can hold an instance of {@code type}. */
  boolean mayStoreInstances(StoredClass type) {
    return type.use() == StoredClass.Use.STATE
        || getQueuedValues().argumentLayouts().stream()
            .anyMatch(layout -> layout.storedName().equals(type.storedName()))
        || calls.values().stream()
            .filter(call -> call.isFollowUpTarget() && call.support() != FormerCall.Support.NONE)
            .anyMatch(
                call -> call.shape().arguments().membersByClass().containsKey(type.storedName()));
  }

  /** Returns whether this descriptor has every pending and finished drop of {@code other}. */
  boolean hasDropsOf(SchemaDescriptor other) {
    return pendingDrops.containsAll(other.pendingDrops)
        && erasedFields.containsAll(other.erasedFields);
  }

  boolean usesPriorityQueue() {
    return usesPriorityQueue;
  }

  private QueuedValues getQueuedValues() {
    return Objects.requireNonNull(queuedValues, "the descriptor's format was not upgraded");
  }

  Collection<StoredClass> getClasses() {
    return classes.values();
  }

  StoredIdentities getIdentities() {
    return identities;
  }

  List<Drop> getPendingDrops() {
    return pendingDrops;
  }

  /**
   * Returns the ids of the topmost classes of the contexts that may hold state of a pending drop.
   */
  List<Integer> listRootIdsToPurge() {
    return classes.values().stream()
        .filter(type ->
            type.isContext()
                && pendingDrops.stream()
                    .anyMatch(drop ->
                        drop.kind() == Drop.Kind.MEMBER
                            || drop.kind() == Drop.Kind.SUBTYPE
                            || drop.classId() == StoredNames.computeId(type.storedName())))
        .map(type -> StoredNames.computeId(type.rootName()))
        .distinct()
        .toList();
  }

  @Nullable StoredClass findClass(String storedName) {
    return classes.get(storedName);
  }

  boolean isConcreteContext(String storedName) {
    StoredClass type = classes.get(storedName);
    return type != null && type.kind() == StoredClass.Kind.CONTEXT;
  }

  /**
   * Returns the same declaration as {@code call} or else, if it has moved, the nearest with its
   * signature.
   */
  @Nullable StoredCall findSuccessor(StoredCall call) {
    return calls.values().stream()
        .filter(other ->
            other.className().equals(call.className())
                && other.signature().equals(call.signature()))
        .min(Comparator.comparing(other -> other.methodId() != call.methodId()))
        .orElse(null);
  }

  /**
   * Returns whether an instance of another class can be stored where {@code storedName} is
   * declared.
   */
  boolean hasSubtypes(String storedName) {
    return classes.values().stream()
        .anyMatch(type ->
            !type.storedName().equals(storedName) && type.declaredTypes().contains(storedName));
  }

  /**
   * Returns whether the class with {@code storedName} occurs in the type of a field or a parameter.
   */
  boolean isDeclaredType(String storedName) {
    return Stream.concat(
            classes.values().stream()
                .filter(type -> type.kind() != StoredClass.Kind.ENUM)
                .flatMap(type -> type.members().stream())
                .map(StoredMember::type),
            calls.values().stream().flatMap(call -> call.shape().arguments().types().stream()))
        .anyMatch(type -> type.mentionsClass(storedName));
  }

  /**
   * Returns whether the fingerprint of some method covers the class with {@code storedName} in its
   * result.
   */
  boolean isInCallShape(String storedName) {
    return calls.values().stream()
        .anyMatch(call -> call.shape().result().membersByClass().containsKey(storedName));
  }
}
