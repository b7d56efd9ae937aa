package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.client.UnreadableResultException;
import dev.tenure.testkit.SimulatedCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The class and the fields of a context that a Java client receives in an outcome. */
class PlaceholderResultTest {
  private static final String GET_PRODUCT =
      "client.call(Ref.of(Account.class, \"a\"), Account::getProduct)";
  private static final String BOOK =
      "class Book extends Product { Book(String id) { super(id); } }";
  private static final String NOVEL =
      "class Novel extends Book { Novel(String id) { super(id); } }";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int stock;                                                      | the field stock is not private
          protected int stock;                                            | the field stock is not private
          static int getPrice(Product product) { return product.cents; }  | reads the field cents
          static final Comparator<Product> BY_PRICE = Comparator.comparingInt(product -> product.cents); | reads the field cents
          record Offer(Product product) { int getPrice() { return product.cents; } } | reads the field cents
          """)
  void resultWithAReadableFieldIsNotSent(String productMembers, String expectedReason) {
    CompiledVersion version = compileVersion("Product", "", productMembers, "");
    SimulatedCluster cluster = version.startCluster(1);

    assertThatThrownBy(() -> version.evaluate(cluster, GET_PRODUCT))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(expectedReason, "return a Ref");
    assertThat(version.call(cluster, "getCallCount")).isEqualTo(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int sumCents(List<Product> products) { return products.stream().mapToInt(product -> product.cents).sum(); }",
        "private static final Comparator<Product> BY_PRICE = Comparator.comparingInt(product -> product.cents);",
        "static String describe(Product product) { return product.id + product.getCents(); }"
      })
  void privateFieldThatOnlyInstanceMethodsReadIsGuarded(String productMembers) {
    CompiledVersion version = compileVersion("Product", "", productMembers, "");
    SimulatedCluster cluster = version.startCluster(1);

    assertThat(version.evaluate(cluster, GET_PRODUCT + ".id")).isEqualTo("p");
    assertThatThrownBy(() -> version.evaluate(cluster, GET_PRODUCT + ".getCents()"))
        .hasMessageContaining("placeholder without state");
  }

  @ParameterizedTest
  @CsvSource({"Product, false, false", "Book, true, false", "Novel, true, true"})
  void placeholderHasTheClassOfItsContext(String className, boolean isBook, boolean isNovel) {
    CompiledVersion version = compileVersion(className, "", "", BOOK + NOVEL);
    SimulatedCluster cluster = version.startCluster(1);

    assertThat(version.evaluate(cluster, GET_PRODUCT + " instanceof Book")).isEqualTo(isBook);
    assertThat(version.evaluate(cluster, GET_PRODUCT + " instanceof Novel")).isEqualTo(isNovel);
    assertThat(
            version.evaluate(
                cluster,
                GET_PRODUCT + ".equals(TenureClient.asContext(Ref.of(Product.class, \"p\")))"))
        .isEqualTo(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Book", "Toy"})
  void switchSelectsTheSubclassOfASealedContext(String className) {
    CompiledVersion version = compileSealedVersion(className, "Book", "Toy");

    assertThat(
            version.evaluate(
                version.startCluster(1),
                "switch (%s) { case Book _ -> \"Book\"; case Toy _ -> \"Toy\"; }"
                    .formatted(GET_PRODUCT)))
        .isEqualTo(className);
  }

  @Test
  void subclassThatAnOlderClientLacksArrivesAsItsNearestSuperclass() {
    CompiledVersion first = compileVersion("Book", "", "", BOOK);
    SimulatedCluster cluster = first.startCluster(1);
    compileVersion("Novel", "", "", BOOK + NOVEL).deploy(cluster);

    assertThat(first.evaluate(cluster, GET_PRODUCT + " instanceof Book")).isEqualTo(true);
  }

  @Test
  void subclassThatAnOlderClientLacksIsUnreadableInASealedHierarchy() {
    CompiledVersion first = compileSealedVersion("Book", "Book");
    SimulatedCluster cluster = first.startCluster(1);
    compileSealedVersion("Toy", "Book", "Toy").deploy(cluster);

    assertThatThrownBy(() -> first.evaluate(cluster, GET_PRODUCT))
        .isInstanceOf(UnreadableResultException.class)
        .hasStackTraceContaining("app.Toy is not a subtype");
  }

  @Test
  void sealedResultWithOneUnguardedSubclassIsNotSent() {
    CompiledVersion version =
        compileVersion(
            "Book",
            "abstract sealed",
            "",
            "non-sealed " + BOOK + " final " + BOOK.replace("Book", "Toy"));
    SimulatedCluster cluster = version.startCluster(1);

    assertThatThrownBy(() -> version.evaluate(cluster, GET_PRODUCT))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("the class Toy is final");
    assertThat(version.call(cluster, "getCallCount")).isEqualTo(0);
  }

  @Test
  void subclassWithAReadableFieldIsUnreadable() {
    CompiledVersion version =
        compileVersion("Book", "", "", BOOK.replace("{ Book", "{ int pageCount = 9; Book"));
    SimulatedCluster cluster = version.startCluster(1);

    assertThatThrownBy(() -> version.evaluate(cluster, GET_PRODUCT))
        .isInstanceOf(UnreadableResultException.class)
        .hasStackTraceContaining("the field pageCount is not private");
  }

  @Test
  void exceptionOmitsAContextWithAReadableField() {
    CompiledVersion version =
        new CompiledVersion(
            directory,
            "",
            "int balance = 40; public void withdraw() { throw new BalanceException(this); }",
            "class BalanceException extends RuntimeException { final Account account; BalanceException(Account account) { this.account = account; } }");
    SimulatedCluster cluster = version.startCluster(1);

    assertThatThrownBy(() -> version.call(cluster, "withdraw"))
        .hasFieldOrPropertyWithValue("account", null)
        .hasStackTraceContaining("the field balance is not private");
  }

  private CompiledVersion compileSealedVersion(String createdClass, String... subclasses) {
    StringBuilder declarations = new StringBuilder();
    for (String subclass : subclasses) {
      declarations.append(" non-sealed ").append(BOOK.replace("Book", subclass));
    }
    return compileVersion(createdClass, "abstract sealed", "", declarations.toString());
  }

  /** Compiles a version whose {@code getProduct} returns an instance of {@code createdClass}. */
  private CompiledVersion compileVersion(
      String createdClass, String productModifiers, String productMembers, String declarations) {
    return new CompiledVersion(
        directory,
        "",
        """
        private Product product;
        private int callCount;
        public Product getProduct() { if (callCount++ == 0) product = new %s("p"); return product; }
        public int getCallCount() { return callCount; }
        """
            .formatted(createdClass),
        """
        @Context %s class Product {
          @Id final String id; private int cents = 50;
          Product(String id) { this.id = id; }
          int getCents() { return cents; }
          %s
        }
        %s
        """
            .formatted(productModifiers, productMembers, declarations));
  }
}
