package dev.tenure.instrument;

import static dev.tenure.instrument.EventSteps.assertRejected;
import static dev.tenure.instrument.EventSteps.assertSameResults;
import static dev.tenure.instrument.EventSteps.commitSteps;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** A context exists exactly if its constructor returned. */
class ConstructionTest {
  private static final String ITEM_CLASS =
      """
      @Context static class Part { @Id final String id; Part(String id) { this.id = id; } }
      @Context static class Item {
        @Id final String id;
        final List<Part> parts = new ArrayList<>();
        int count;
        Item(String id, Consumer<Item> initializer) { this.id = id; initializer.accept(this); }
      }
      static class SpecialItem extends Item {
        SpecialItem(String id) { super(id, _ -> {}); throw new ArithmeticException(); }
      }
      final List<Item> items = new ArrayList<>();
      static void createInvalidItem(Consumer<Item> initializer) {
        try { new Item("a", initializer.andThen(_ -> { throw new ArithmeticException(); })); }
        catch (ArithmeticException e) {}
      }
      static boolean hasItem() { return Tenure.findContext(Item.class, "a").isPresent(); }
      """;

  @Test
  void contextIsFoundDuringItsConstructorAndNotAfterItThrew() {
    assertThat(
            commitSteps(
                ITEM_CLASS,
                "var results = new ArrayList<Boolean>(); createInvalidItem(_ -> results.add(hasItem())); results.add(hasItem()); return results;",
                "try { new SpecialItem(\"a\"); } catch (ArithmeticException e) {} return hasItem();",
                "return hasItem();"))
        .containsExactly("[true, false]", "false", "false");
  }

  @Test
  void idIsFreeOnceTheConstructorHasThrown() {
    assertThat(
            commitSteps(
                ITEM_CLASS,
                """
                createInvalidItem(item -> { item.count = 5; item.parts.add(new Part("p")); });
                createInvalidItem(item -> { items.add(item); items.clear(); });
                items.add(new Item("a", item -> item.count += 2));
                return hasItem();
                """,
                "Item item = items.getFirst(); return item.count + \" \" + item.parts;",
                "return new Item(\"b\", _ -> {}).parts.add(Tenure.findContext(Part.class, \"p\").get());",
                "Item item = Tenure.findContext(Item.class, \"b\").get(); items.add(item); Tenure.deleteContext(item.parts.removeFirst()); return item.parts;"))
        .containsExactly("true", "2 []", "true", "[]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"leaked[0].count++", "items.add(leaked[0])"})
  void objectOfAFailedConstructorDoesNotStandForItsSuccessor(String statement) {
    assertRejected(
        ITEM_CLASS,
        "Item[] leaked = {null}; createInvalidItem(item -> leaked[0] = item); new Item(\"a\", _ -> {}); "
            + statement
            + ";",
        "after its constructor threw");
  }

  @Test
  void idIsInUseWhileAnOwnerHoldsTheObjectOfAFailedConstructor() {
    assertRejected(
        ITEM_CLASS, "createInvalidItem(items::add); new Item(\"a\", _ -> {});", "already exists");
  }

  @Test
  void constructorOfASuperclassWithoutFieldsCanCallTheContext() {
    assertSameResults(
        """
        abstract static class Base { Base(int limit) { prepare(); if (limit < 0) throw new ArithmeticException(); } abstract void prepare(); }
        abstract static class Middle extends Base { Middle() { super(1); } Middle(int limit) { super(limit); } }
        static class Plain extends Middle { int count; void prepare() { count = 7; } }
        @Context static class Sheet extends Middle {
          @Id final String id; String title;
          Sheet(String id, int limit) { super(limit); this.id = id; }
          void prepare() { title = "draft " + id; }
        }
        Sheet sheet;
        """,
        "return new Sheet(\"a\", -1).title;",
        "sheet = new Sheet(\"a\", 1); return new Plain().count;",
        "return sheet.title;");
  }

  /** The Eclipse compiler does not duplicate a new object that the code discards. */
  @Test
  void constructionThatLeavesNoObjectOnTheStackLoads() {
    Map<String, byte[]> classFiles =
        SourceCompiler.compileSource(
            SourceCompiler.wrapMembers(
                """
                public void create() { new Subject("other"); }
                public boolean exists() { return Tenure.findContext(Subject.class, "other").isPresent(); }
                """));
    ClassNode subject = new ClassNode();
    new ClassReader(classFiles.get("app.Subject")).accept(subject, 0);
    MethodNode create =
        subject.methods.stream().filter(each -> each.name.equals("create")).findAny().orElseThrow();
    for (AbstractInsnNode instruction : create.instructions.toArray()) {
      if (instruction.getOpcode() == Opcodes.DUP || instruction.getOpcode() == Opcodes.POP) {
        create.instructions.remove(instruction);
      }
    }
    ClassWriter writer = new ClassWriter(0);
    subject.accept(writer);
    classFiles.put("app.Subject", writer.toByteArray());

    SubjectDriver driver = new SubjectDriver(classFiles, ApplicationRunner::new);
    driver.commitCall("create");
    assertThat(driver.commitCall("exists")).isEqualTo("true");
  }

  @Test
  void refDoesNotFindAContextOfAnotherSubclass() {
    assertThat(
            commitSteps(
                ITEM_CLASS,
                "new Item(\"a\", _ -> {}); return Tenure.findContext(Ref.of(SpecialItem.class, \"a\"));"))
        .containsExactly("Optional.empty");
  }

  @Test
  void storedRecordStaysReadableWhenItsConstructorBecomesStricter() {
    String members =
        "record Age(int years) { Age { %s } } final Age age = new Age(200); public int getYears() { return age.years(); }";
    ApplicationCode stricter =
        ApplicationLoader.loadClassFiles(
            SourceCompiler.compileSource(
                SourceCompiler.wrapMembers(
                    members.formatted("years = Objects.checkIndex(years, 150);"))));
    SubjectDriver driver =
        new SubjectDriver(
            SourceCompiler.wrapMembers(members.formatted("")),
            _ -> new ApplicationRunner(stricter));

    assertThat(driver.commitCall("getYears")).isEqualTo("200");
  }
}
