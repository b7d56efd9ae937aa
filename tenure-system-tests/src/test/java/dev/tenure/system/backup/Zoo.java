package dev.tenure.system.backup;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.StoredAs;
import dev.tenure.Tenure;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** An application with fields of many kinds, subclasses and shared members. */
@Context
public class Zoo {
  @Id private final String id;
  private final Map<String, Animal> animals = new TreeMap<>();
  private final Map<Visit, Ref<Animal>> favorites = new HashMap<>();
  private final Set<String> names = animals.keySet();
  private final List<String> notes = new ArrayList<>();
  private final Deque<Visit> queue = new ArrayDeque<>();
  private Map<String, Integer> scores = new LinkedHashMap<>();
  private List<String> closedDays = null;
  private Optional<Diet> diet = Optional.of(Diet.PLANTS);
  private Object remark = new Visit(LocalDate.of(2030, 1, 2), null);
  private final byte[] logo = {1, 2, 3};
  private final BigDecimal price = new BigDecimal("12.50");
  private double rating = 4.5;
  private char grade = 'A';
  private boolean isOpen;
  private long visitorCount = Long.MAX_VALUE;

  /** What an animal eats. */
  public enum Diet {
    PLANTS
  }

  /** A value whose constructor accepts any argument. */
  public record Visit(LocalDate date, Duration duration) {}

  /** The topmost class of a hierarchy. */
  @Context
  public static class Animal {
    @Id private final String id;
    private int weight = 1;

    public Animal(String id) {
      this.id = id;
    }

    public String describeAnimal() {
      return id + weight;
    }
  }

  /** A subclass that hides a field. */
  @Context
  public static class Bird extends Animal {
    @SuppressWarnings("HidingField")
    @StoredAs("birdWeight")
    private int weight = 2;

    public Bird(String id) {
      super(id);
    }

    public int getWeight() {
      return weight;
    }
  }

  public Zoo(String id) {
    this.id = id;
    animals.put("cat", new Animal("cat"));
    animals.put("owl", new Bird("owl \"é\"\n"));
    favorites.put(
        new Visit(LocalDate.of(2030, 1, 1), Duration.ofHours(1)),
        Tenure.getRef(animals.get("cat")));
    queue.add(new Visit(null, null));
    scores.put("z", 1);
    scores.put("a", 2);
  }

  public void addNotes(int count, int length) {
    for (int index = 0; index < count; index++) {
      notes.add("n".repeat(length));
    }
  }

  public String describeZoo() {
    return List.of(
            id,
            names,
            queue,
            closedDays == null,
            diet,
            remark,
            logo.length,
            price,
            rating,
            grade,
            isOpen,
            visitorCount,
            favorites,
            notes,
            scores)
        .toString();
  }
}
