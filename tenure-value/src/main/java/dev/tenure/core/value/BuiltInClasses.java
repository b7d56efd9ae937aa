package dev.tenure.core.value;

import dev.tenure.Ref;
import dev.tenure.Timer;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The classes outside the application that a value of a polymorphic type can have. */
public final class BuiltInClasses {
  private static final Map<Integer, Class<?>> CLASSES_BY_ID = new HashMap<>();

  /** Kotlin's collections, except the maps with defaults, behave as their copies do. */
  private static final Pattern KOTLIN_CONTAINERS =
      Pattern.compile("kotlin\\.(collections|enums)\\.(?!.*WithDefault).*");

  static {
    List<Class<?>> classes = new ArrayList<>(Scalars.listClasses());
    Collections.addAll(
        classes,
        List.class,
        Deque.class,
        Set.class,
        Map.class,
        Optional.class,
        Ref.class,
        Timer.class,
        DayOfWeek.class,
        Month.class,
        boolean[].class,
        byte[].class,
        short[].class,
        char[].class,
        int[].class,
        long[].class,
        float[].class,
        double[].class,
        String[].class,
        Object[].class);
    classes.forEach(type -> CLASSES_BY_ID.put(StoredNames.getClassId(type), type));
  }

  private BuiltInClasses() {}

  static @Nullable Class<?> findClass(int id) {
    return CLASSES_BY_ID.get(id);
  }

  static boolean containsClass(Class<?> type) {
    return findClass(StoredNames.getClassId(type)) == type;
  }

  /**
   * Refuses a collection or map of the application's own class, whose behavior would not be stored.
   */
  public static void checkContainerClass(Object container) {
    Class<?> type = container.getClass();
    if (!(type == UnorderedMap.class
        || type == UnorderedSet.class
        || container instanceof FieldView
        || container instanceof TiedContainer
        || container instanceof ComparatorlessCopy
        || ClassCatalog.isJdkClass(type)
        || KOTLIN_CONTAINERS.matcher(type.getName()).matches())) {
      throw new InvalidValueException(
          type.getName() + " is not a value; copy it to a java.util collection");
    }
  }

  /**
   * Returns the class that is recorded for {@code value}, which hides the JDK's implementation
   * classes.
   */
  static Class<?> getStoredClass(Object value) {
    return switch (value) {
      case Enum<?> constant -> constant.getDeclaringClass();
      case Map<?, ?> unused -> Map.class;
      case Set<?> unused2 -> Set.class;
      case Deque<?> unused3 -> Deque.class;
      case Collection<?> unused4 -> List.class;
      case ZoneId unused5 -> ZoneId.class;
      default -> value.getClass();
    };
  }
}
