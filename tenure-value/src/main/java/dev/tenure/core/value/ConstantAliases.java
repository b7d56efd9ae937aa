package dev.tenure.core.value;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The aliases of constants that this thread's run has decoded.
 *
 * <p>Unknown members are retained by object. A stored constant that has any is therefore decoded as
 * an <em>alias</em>: a copy that rewritten code cannot tell from the constant with {@code ==}, and
 * that is encoded with the constant's id. The constant itself retains nothing.
 */
public final class ConstantAliases {
  private static final ThreadLocal<@Nullable IdentityHashMap<Object, Object>> CONSTANTS_BY_ALIAS =
      new ThreadLocal<>();

  private ConstantAliases() {}

  static void registerAlias(Object alias, Object constant) {
    IdentityHashMap<Object, Object> constants = CONSTANTS_BY_ALIAS.get();
    if (constants == null) {
      constants = new IdentityHashMap<>();
      CONSTANTS_BY_ALIAS.set(constants);
    }
    constants.put(alias, constant);
  }

  /** Returns the constant of which {@code object} is an alias, or else {@code object}. */
  public static Object resolveAlias(Object object) {
    IdentityHashMap<Object, Object> constants = CONSTANTS_BY_ALIAS.get();
    return constants == null ? object : constants.getOrDefault(object, object);
  }

  /**
   * Returns whether {@code method}, a class's {@code equals} or {@code hashCode}, is that of {@code
   * Object}, or the generated override that resolves aliases.
   */
  public static boolean isIdentityMethod(Method method) {
    Class<?> owner = method.getDeclaringClass();
    return owner == Object.class
        || (method.isSynthetic() && !method.isBridge() && !StoredNames.isContextClass(owner));
  }

  /** Returns whether the {@code equals} of {@code type} is an {@link #isIdentityMethod}. */
  public static boolean inheritsEquals(Class<?> type) {
    return Arrays.stream(type.getMethods())
        .filter(method -> method.getName().equals("equals"))
        .filter(method -> Arrays.equals(method.getParameterTypes(), new Class<?>[] {Object.class}))
        .allMatch(ConstantAliases::isIdentityMethod);
  }

  /** Forgets the aliases that this thread has registered. */
  public static void forgetAliases() {
    CONSTANTS_BY_ALIAS.set(null);
  }
}
