package dev.tenure.instrument;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The rules of {@code library-rules.txt}: which library members are allowed, and what they cost.
 */
final class LibraryPolicy {
  /** How a use of a library member is treated. */
  enum Category {
    /** Takes about one step, apart from the application code that it calls. */
    CONSTANT,
    /** Takes steps in proportion to the size of its operands. */
    LINEAR,
    /** Takes at most linear time, and often far less, so only a short run counts its operands. */
    BOUNDED,
    /** Stays on the event loop if its operands, with all that they contain, are small. */
    METERED,
    /** Is metered, but its time does not depend on the content of its receiver. */
    APPENDING,
    /** May take any time, so it never runs on the event loop. */
    UNBOUNDED,
    FORBIDDEN
  }

  /** A category and, for a forbidden member, the reason and the remedy. */
  record Rule(Category category, String explanation) {}

  private static final String RESOURCE_NAME = "library-rules.txt";
  private static final Rule UNLISTED =
      new Rule(
          Category.FORBIDDEN,
          "it is neither in the application's jar nor a library class that events may use; add its class to the jar, or move the call to the client");

  /** Keyed by a scope, or by a scope, a space and a member. */
  private static final Map<String, Rule> RULES = parseRules(readResource());

  /** Caches {@link #findRule}, by its arguments. Several passes look up every call. */
  private static final Map<List<String>, Rule> JDK_RULES = new ConcurrentHashMap<>();

  private LibraryPolicy() {}

  /**
   * Returns the rule for a field or method of the library class with internal name {@code owner}.
   */
  static Rule findRule(String owner, String name, String descriptor) {
    return owner.startsWith("java/")
        ? JDK_RULES.computeIfAbsent(
            List.of(owner, name, descriptor), _ -> searchRule(owner, name, descriptor))
        : searchRule(owner, name, descriptor);
  }

  private static Rule searchRule(String owner, String name, String descriptor) {
    boolean isJdkException =
        owner.startsWith("java/")
            && ClassHierarchy.findLibraryClass(owner)
                .filter(Throwable.class::isAssignableFrom)
                .isPresent();
    String className = isJdkException ? Throwable.class.getName() : Bytecode.getClassName(owner);
    String packageScope = className.substring(0, className.lastIndexOf('.') + 1) + "*";
    String signature = name + descriptor.substring(0, descriptor.indexOf(')') + 1);
    for (String scope : List.of(className, packageScope, "*")) {
      Rule rule = RULES.getOrDefault(scope + " " + signature, RULES.get(scope + " " + name));
      if (rule != null) {
        return isForbiddenClass(className) && !scope.equals(className)
            ? findClassRule(className, packageScope)
            : rule;
      }
    }
    return findClassRule(className, packageScope);
  }

  private static Rule findClassRule(String className, String packageScope) {
    return RULES.getOrDefault(className, RULES.getOrDefault(packageScope, UNLISTED));
  }

  private static boolean isForbiddenClass(String className) {
    Rule rule = RULES.get(className);
    return rule != null && rule.category() == Category.FORBIDDEN;
  }

  private static Map<String, Rule> parseRules(String text) {
    Map<String, Rule> rules = new HashMap<>();
    Rule sectionRule = UNLISTED;
    for (String line : text.lines().toList()) {
      if (line.startsWith("[")) {
        int end = line.indexOf(']');
        sectionRule =
            new Rule(
                Category.valueOf(line.substring(1, end).toUpperCase(Locale.ROOT)),
                line.substring(end + 1).strip());
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        String[] words = line.split(" ", -1);
        if (words.length == 1) {
          rules.put(line, sectionRule);
        }
        for (int index = 1; index < words.length; index++) {
          rules.put(words[0] + " " + words[index], sectionRule);
        }
      }
    }
    return rules;
  }

  private static String readResource() {
    try (InputStream input =
        Objects.requireNonNull(
            LibraryPolicy.class.getResourceAsStream(RESOURCE_NAME), RESOURCE_NAME)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + RESOURCE_NAME, e);
    }
  }
}
