package dev.tenure.server.http;

import dev.tenure.Context;
import dev.tenure.core.value.TreeMembers;
import dev.tenure.server.http.AnnotatedClass.Target;
import dev.tenure.server.http.AnnotatedClass.Use;
import dev.tenure.server.http.IgnoredFields.Direction;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Applies the annotations of Jackson 2 and 3 by which a class hides or renames its fields. Any
 * other that could do so is an {@link IllegalArgumentException}, so none is ignored.
 *
 * <p>An annotation is on the field, or on a getter, setter or constructor parameter of the field's
 * name. {@code JsonIgnore} omits a field from results, and an argument must omit it. {@code
 * JsonProperty} renames it, and has {@code required} and {@code access}; it is refused on an enum
 * constant or a computed property. {@code JsonIgnoreProperties} hides the named fields, and its
 * {@code ignoreUnknown} lets an argument have unknown members. Descriptions have no effect, and the
 * annotations of a context class are not checked. {@link IgnoredFields} has the further rules.
 */
public final class JacksonAnnotations {
  /** Matches a class name or a descriptor. */
  private static final Pattern JACKSON_CLASS =
      Pattern.compile("L?(com.fasterxml|tools).jackson[./].*");

  /** These neither hide nor rename data. They have no effect. */
  private static final Set<String> HARMLESS_NAMES =
      Set.of(
          "JsonClassDescription",
          "JsonCreator",
          "JsonDeserialize",
          "JsonFormat",
          "JsonInclude",
          "JsonPOJOBuilder",
          "JsonPropertyDescription",
          "JsonPropertyOrder");

  private static final ClassValue<TreeMembers> MEMBERS =
      new ClassValue<>() {
        @Override
        protected TreeMembers computeValue(Class<?> type) {
          AnnotatedClass annotated =
              new AnnotatedClass(type.getName(), name -> readClassFile(type, name));
          return new JacksonAnnotations(type.getName(), annotated).createMembers();
        }
      };

  private final String className;
  private final AnnotatedClass annotated;
  private final Map<String, String> newNamesByField = new HashMap<>();
  private final Set<String> requiredFields = new HashSet<>();

  private final IgnoredFields ignoredFields;

  /** The uses of {@code JsonProperty} that belong to no field by their target's name. */
  private final List<Use> unmatchedProperties = new ArrayList<>();

  private boolean ignoresUnknownMembers;

  private JacksonAnnotations(String className, AnnotatedClass annotated) {
    this.className = className;
    this.annotated = annotated;
    this.ignoredFields = new IgnoredFields(annotated);
  }

  /**
   * Checks a new version of the application. A stored version must still load, so its classes are
   * checked only when a request converts them. {@code classFiles} are keyed by binary name.
   */
  public static void checkClasses(Map<String, byte[]> classFiles) {
    Set<String> problems = new TreeSet<>();
    for (String name : classFiles.keySet()) {
      AnnotatedClass annotated = new AnnotatedClass(name, classFiles::get);
      // A context appears as its id, whatever its fields are.
      boolean isContext =
          annotated.getUses().stream()
              .anyMatch(use -> use.getDescriptor().equals(Context.class.descriptorString()));
      if (!isContext && !JACKSON_CLASS.matcher(name).matches()) {
        try {
          JacksonAnnotations annotations = new JacksonAnnotations(name, annotated);
          annotations.createMembers();
          annotations.requireNoAmbiguousField();
        } catch (IllegalArgumentException e) {
          problems.add(String.valueOf(e.getMessage()));
        }
      }
    }
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(String.join("\n", problems));
    }
  }

  static TreeMembers getMembers(Class<?> type) {
    return MEMBERS.get(type);
  }

  private TreeMembers createMembers() {
    annotated.getUses().stream()
        .filter(use -> JACKSON_CLASS.matcher(use.getDescriptor()).matches())
        .forEach(this::applyAnnotation);
    Map<String, String> inputNames = new LinkedHashMap<>();
    Map<String, String> outputNames = new HashMap<>();
    Set<String> names = new HashSet<>();
    for (String field : annotated.getFieldNames()) {
      String name = newNamesByField.getOrDefault(field, field);
      boolean isInput = !ignoredFields.isHidden(field, name, Direction.INPUT);
      boolean isOutput = !ignoredFields.isHidden(field, name, Direction.OUTPUT);
      if ((isInput || isOutput) && !names.add(name)) {
        throw new IllegalArgumentException(
            className + " has two fields with the JSON name '" + name + "'; rename one");
      }
      if (isInput) {
        inputNames.put(field, name);
      }
      if (isOutput) {
        outputNames.put(field, name);
      }
    }
    for (Use use : unmatchedProperties) {
      // A creator's parameter may repeat a member's name, and a subclass may add the field.
      boolean isRedundant =
          use.target() == Target.PARAMETER
              && use.listValues("access").isEmpty()
              && names.containsAll(use.listValues("value"));
      if (!isRedundant && (!annotated.isAbstract() || use.target() == Target.FIELD)) {
        throw createException(use, "it except on an instance field or its accessor");
      }
    }
    return new TreeMembers(inputNames, outputNames, requiredFields, ignoresUnknownMembers);
  }

  private void requireNoAmbiguousField() {
    for (String field : annotated.getFieldNames()) {
      // A subclass may add a getter.
      if (!annotated.isAbstract()
          && ignoredFields.isAmbiguous(field)
          && !ignoredFields.isHiddenByName(field, field, Direction.OUTPUT)) {
        throw new IllegalArgumentException(
            ("%s has an ignored getter that computes its result from the field '%s', and HTTP"
                    + " converts fields; put @JsonIgnore on that field to hide it, or @JsonProperty"
                    + " to keep it in results")
                .formatted(className, field));
      }
    }
  }

  private void applyAnnotation(Use use) {
    String field = findField(use);
    switch (use.getSimpleName()) {
      case "JsonIgnore" -> {
        if (!use.hasValue("value", "false")) {
          ignoredFields.addIgnore(use, field);
        }
      }
      case "JsonProperty" -> {
        if (field == null) {
          unmatchedProperties.add(use);
        } else {
          applyProperty(use, field);
        }
      }
      case "JsonIgnoreProperties" -> applyIgnoredProperties(use);
      default -> {
        if (!HARMLESS_NAMES.contains(use.getSimpleName())) {
          throw createException(use, "it");
        }
      }
    }
  }

  private void applyProperty(Use use, String field) {
    for (String name : use.listValues("value")) {
      if (!name.isEmpty() && !newNamesByField.computeIfAbsent(field, _ -> name).equals(name)) {
        throw createException(use, "a second name for the field " + field);
      }
    }
    ignoredFields.addProperty(use, field);
    if (use.hasValue("required", "true") || use.hasValue("isRequired", "TRUE")) {
      requiredFields.add(field);
    }
  }

  private void applyIgnoredProperties(Use use) {
    if (use.target() != Target.CLASS) {
      throw createException(use, "it except on a class");
    }
    ignoresUnknownMembers |= use.hasValue("ignoreUnknown", "true");
    ignoredFields.addIgnoredNames(use);
  }

  /** Returns the field that is the target of {@code use}, or whose accessor or parameter is. */
  private @Nullable String findField(Use use) {
    String name = use.targetName();
    if (annotated.getFieldNames().contains(name)) {
      return name;
    } else if (use.target() != Target.METHOD) {
      return null;
    }
    return annotated.getFieldNames().stream()
        .filter(field -> IgnoredFields.isAccessorName(name, field))
        .findFirst()
        .orElse(null);
  }

  private IllegalArgumentException createException(Use use, String unsupportedUse) {
    String location = use.target() == Target.CLASS ? "" : " on '" + use.targetName() + "'";
    return new IllegalArgumentException(
        ("%s has @%s%s, and HTTP does not support %s; hide or rename fields with @JsonIgnore or"
                + " @JsonProperty, or use a class without the annotation")
            .formatted(className, use.getSimpleName(), location, unsupportedUse));
  }

  private static byte @Nullable [] readClassFile(Class<?> referrer, String className) {
    if (className.startsWith("java.")) {
      return null;
    }
    try (InputStream input =
        referrer.getResourceAsStream("/" + className.replace('.', '/') + ".class")) {
      return input == null ? null : input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class file of " + className, e);
    }
  }
}
