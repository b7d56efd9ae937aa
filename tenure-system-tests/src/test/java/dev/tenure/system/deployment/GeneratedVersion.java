package dev.tenure.system.deployment;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * A generated version of an application. Each {@link Member} has an id that says what it means,
 * whatever a version calls it, and the value that the code gives it is a function of that id.
 */
final class GeneratedVersion {
  /** The classes whose members change. */
  enum Role {
    /** The context itself. */
    CONTEXT,
    /** A plain class in a tracked map. */
    VALUE,
    /** A record in a map key. */
    KEY,
    ARGUMENT,
    RESULT
  }

  /**
   * {@code storedName} is that of its {@code @StoredAs} annotation, if it differs from {@code
   * name}.
   */
  record Member(int id, String name, String storedName, String type, boolean hasInitializer) {
    long getValue() {
      return 10L + id;
    }

    private String declare() {
      return (storedName.equals(name) ? "" : "@StoredAs(\"" + storedName + "\") ")
          + type
          + " "
          + name;
    }

    private String declareField() {
      return declare() + (hasInitializer ? " = " + createLiteral(getValue()) : "") + ";";
    }

    private String createLiteral(long value) {
      return switch (type) {
        case "String" -> "\"" + value + "\"";
        case "Integer" -> "Integer.valueOf(" + value + ")";
        default -> "(" + type + ") " + value;
      };
    }
  }

  private static final List<String> TYPES =
      List.of("short", "int", "long", "float", "double", "Integer", "String");
  private static final Map<String, String> WIDER_TYPES = Map.of("short", "int", "int", "long");

  /** The type of a field with keys, and the expression of its map. */
  private static final List<List<String>> KEY_HOLDERS =
      List.of(
          List.of("Map<Key, Integer>", "keys"),
          List.of(
              "Map<String, Map<Key, Integer>>",
              "keys.computeIfAbsent(\"k\", _ -> new HashMap<>())"));

  private final Map<Role, List<Member>> members = new EnumMap<>(Role.class);
  private final List<String> changes = new ArrayList<>();
  private final List<String> keyHolder;
  private int nextId;
  private String methodName = "pay";
  private boolean isMethodRenameDeclared;
  private boolean isMethodInSuperclass;
  private String parameters = "long from, long to";
  private String totalType = "int";
  private boolean isDocumentedAsCompatible = true;

  GeneratedVersion(RandomGenerator random) {
    keyHolder = KEY_HOLDERS.get(random.nextInt(KEY_HOLDERS.size()));
    for (Role role : Role.values()) {
      members.put(role, new ArrayList<>());
      for (int count = random.nextInt(2, 4); count > 0; count--) {
        addMember(role, random, false);
      }
    }
  }

  /** Creates a successor of {@code previous} with one to three random changes. */
  GeneratedVersion(GeneratedVersion previous, RandomGenerator random) {
    keyHolder = previous.keyHolder;
    nextId = previous.nextId;
    previous.members.forEach((role, list) -> members.put(role, new ArrayList<>(list)));
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      if (random.nextInt(5) == 0) {
        changeMethod(random);
      } else {
        changeMember(Role.values()[random.nextInt(Role.values().length)], random);
      }
    }
  }

  List<Member> getMembers(Role role) {
    return members.get(role);
  }

  /** Returns whether the manual promises both the deployment and the calls of older clients. */
  boolean isDocumentedAsCompatible() {
    return isDocumentedAsCompatible;
  }

  @Override
  public String toString() {
    return changes.toString();
  }

  private void addMember(Role role, RandomGenerator random, boolean hasInitializer) {
    String name = "member" + nextId;
    members
        .get(role)
        .add(
            new Member(
                nextId++, name, name, TYPES.get(random.nextInt(TYPES.size())), hasInitializer));
  }

  private void changeMember(Role role, RandomGenerator random) {
    List<Member> list = members.get(role);
    int index = random.nextInt(list.size());
    Member old = list.get(index);
    String newName = old.name + "Renamed";
    switch (random.nextInt(8)) {
      case 0 -> {
        addMember(role, random, false);
        recordChange("add to " + role, role != Role.KEY);
      }
      case 1 -> {
        addMember(role, random, role == Role.CONTEXT || role == Role.VALUE);
        recordChange("add with an initializer to " + role, false);
      }
      case 2 -> {
        list.subList(index, list.size() > 1 ? index + 1 : index).clear();
        recordChange("remove from " + role, false);
      }
      case 3 -> {
        list.set(index, new Member(old.id, newName, newName, old.type, old.hasInitializer));
        recordChange("rename in " + role, false);
      }
      case 4 -> {
        list.set(index, new Member(old.id, newName, old.storedName, old.type, old.hasInitializer));
        recordChange("declare a rename in " + role, true);
      }
      case 5 -> {
        String type = TYPES.get(random.nextInt(TYPES.size()));
        list.set(index, new Member(old.id, old.name, old.storedName, type, old.hasInitializer));
        recordChange("change " + old.type + " to " + type + " in " + role, false);
      }
      case 6 -> {
        String type = WIDER_TYPES.getOrDefault(old.type, old.type);
        list.set(index, new Member(old.id, old.name, old.storedName, type, old.hasInitializer));
        recordChange("widen " + old.type + " in " + role, true);
      }
      default -> {
        Collections.rotate(list, 1);
        recordChange("reorder " + role, true);
      }
    }
  }

  private void changeMethod(RandomGenerator random) {
    switch (random.nextInt(4)) {
      case 0 -> {
        methodName = "settle";
        isMethodRenameDeclared = random.nextBoolean();
        recordChange(
            "rename the method, declared: " + isMethodRenameDeclared, isMethodRenameDeclared);
      }
      case 1 -> {
        isMethodInSuperclass = true;
        recordChange("move the method", true);
      }
      case 2 -> {
        parameters = "long to, long from";
        recordChange("swap parameters", false);
      }
      default -> {
        totalType = TYPES.get(random.nextInt(5));
        recordChange("return " + totalType, totalType.equals("long"));
      }
    }
  }

  private void recordChange(String description, boolean isCompatible) {
    changes.add(description);
    isDocumentedAsCompatible &= isCompatible;
  }

  /** Returns the expression that constructs the record {@code name} with every member's value. */
  String createRecord(String name, Role role) {
    return createRecord(name, role, -1);
  }

  /** The member with {@code variedId} gets another value. */
  private String createRecord(String name, Role role, int variedId) {
    return "new "
        + name
        + "("
        + joinMembers(
            role,
            ", ",
            member -> member.createLiteral(member.getValue() + (member.id == variedId ? 100 : 0)))
        + ")";
  }

  /**
   * Returns the expression of a sorted map from the id of each member of {@code object} to its
   * value.
   */
  String describeObject(String object, Role role) {
    return "new TreeMap<Integer, Long>(Map.of("
        + joinMembers(
            role,
            ", ",
            member ->
                member.id
                    + ", Numbers.toLong("
                    + object
                    + "."
                    + member.name
                    + (role == Role.CONTEXT || role == Role.VALUE ? ")" : "())"))
        + "))";
  }

  CompiledVersion compile(Path directory) {
    String method =
        """
        final List<String> payments = new ArrayList<>();
        %s public void %s(Argument argument, %s) { payments.add(%s + " from " + from + " to " + to); }
        """
            .formatted(
                isMethodRenameDeclared ? "@StoredAs(\"pay\")" : "",
                methodName,
                parameters,
                describeObject("argument", Role.ARGUMENT));
    String keys = keyHolder.get(1);
    String contextMembers =
        String.join(
            "\n",
            joinMembers(Role.CONTEXT, "\n", Member::declareField),
            "final Map<String, Value> values = new HashMap<>();",
            "final " + keyHolder.get(0) + " keys = new HashMap<>();",
            "public void fill() { Value value = new Value(); values.put(\"v\", value);",
            joinMembers(
                Role.CONTEXT,
                "",
                member -> member.name + " = " + member.createLiteral(member.getValue()) + ";"),
            joinMembers(
                Role.VALUE,
                "",
                member ->
                    "value." + member.name + " = " + member.createLiteral(member.getValue()) + ";"),
            keys + ".put(" + createRecord("Key", Role.KEY) + ", -1);",
            joinMembers(
                Role.KEY,
                "",
                member ->
                    keys
                        + ".put("
                        + createRecord("Key", Role.KEY, member.id)
                        + ", "
                        + member.id
                        + ");"),
            "Tenure.scheduleEvent(Duration.ofDays(1), Tenure.getRef(this), Account::"
                + methodName
                + ", "
                + createRecord("Argument", Role.ARGUMENT)
                + ", 1L, 2L); }",
            "public List<Object> describe() { Value value = values.get(\"v\"); return List.of(",
            describeObject("this", Role.CONTEXT)
                + ", "
                + describeObject("value", Role.VALUE)
                + ", "
                + keys
                + ".size(), Arrays.asList("
                + keys
                + ".get("
                + createRecord("Key", Role.KEY)
                + "), ",
            joinMembers(
                    Role.KEY,
                    ", ",
                    member -> keys + ".get(" + createRecord("Key", Role.KEY, member.id) + ")")
                + "), List.copyOf(payments)); }",
            "public Result getResult() { return " + createRecord("Result", Role.RESULT) + "; }",
            "public " + totalType + " getTotal() { return 12; }",
            isMethodInSuperclass ? "" : method);
    String declarations =
        String.join(
            "\n",
            "abstract class Base {" + (isMethodInSuperclass ? method : "") + "}",
            "class Value {" + joinMembers(Role.VALUE, "\n", Member::declareField) + "}",
            "record Key(" + joinMembers(Role.KEY, ", ", Member::declare) + ") {}",
            "record Argument(" + joinMembers(Role.ARGUMENT, ", ", Member::declare) + ") {}",
            "record Result(" + joinMembers(Role.RESULT, ", ", Member::declare) + ") {}",
            "class Numbers { static long toLong(Object value) { return value == null ? 0 : (long) Double.parseDouble(value.toString()); } }");
    return new CompiledVersion(directory, "extends Base", contextMembers, declarations);
  }

  private String joinMembers(Role role, String separator, Function<Member, String> formatter) {
    return members.get(role).stream().map(formatter).collect(Collectors.joining(separator));
  }
}
