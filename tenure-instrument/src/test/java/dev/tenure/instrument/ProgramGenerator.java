package dev.tenure.instrument;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Generates the members of a context class whose methods use two {@code int} fields, two {@code
 * long} fields and the size of a set at random. Most uses are of the kinds that keep a tag.
 */
final class ProgramGenerator {
  private static final String FIXED_MEMBERS =
      """
      int a; int b; long c; long d; boolean flag;
      final Set<Integer> set = new HashSet<>();
      public void setState(long a, long b, long c, long d, long size) {
        this.a = (int) a; this.b = (int) b; this.c = c; this.d = d; flag = false;
        set.clear();
        for (int i = 0; i < size; i++) set.add(100 + i);
      }
      public String dumpState() { return a + " " + b + " " + c + " " + d + " " + flag + " " + set.size() + new TreeSet<>(set); }
      interface Source { int getA(); }
      interface Gauge { long getC(); }
      class Inner implements Gauge { public long getC() { return c - 1; } }
      int getA() { return a; }
      long getC() { return c; }
      int takeB() { try { return b--; } finally { if (getA() > 3) flag = !flag; } }
      void addToD(long amount) { d += amount; }
      static int clampInt(int value, int limit) { return value > limit ? limit : value; }
      static long requireBelow(long value, long limit) { if (value >= limit) throw new IllegalStateException(); return value; }
      """;

  // In a template, #I is an int expression, #L a long one, #B a condition and #S a statement; #i
  // and #l are assignable; #R is a relational operator; and #N is a name that is new in each
  // expansion.
  private static final Map<Character, List<String>> LEAF_TEMPLATES =
      Map.of(
          'i', List.of("a", "b", "x", "p"),
          'l', List.of("c", "d", "y", "q"),
          'R', List.of("<", "<=", ">", ">=", "==", "!="),
          'I',
              List.of(
                  "#i",
                  "#i",
                  "#i",
                  "0",
                  "1",
                  "2",
                  "5",
                  "(-3)",
                  "Integer.MAX_VALUE",
                  "Integer.MIN_VALUE",
                  "set.size()",
                  "getA()",
                  "takeB()",
                  "(#i++)",
                  "(--#i)"),
          'L',
              List.of(
                  "#l",
                  "#l",
                  "#l",
                  "0L",
                  "1L",
                  "4L",
                  "(-2L)",
                  "Long.MAX_VALUE",
                  "Long.MIN_VALUE",
                  "getC()",
                  "(#l--)",
                  "(++#l)",
                  "((Gauge) new Inner()).getC()"),
          'B', List.of("#I #R #I", "#L #R #L", "#i #R 0", "set.isEmpty()"),
          'S',
              List.of(
                  "#i++;",
                  "#i -= 2;",
                  "#l--;",
                  "#i += #I;",
                  "#l -= #L;",
                  "set.add(p & 3);",
                  "set.remove(p & 3);",
                  "flag = !flag;"));
  private static final Map<Character, List<String>> NESTED_TEMPLATES =
      Map.of(
          'I',
              List.of(
                  "(#I + #I)",
                  "(#I - #I)",
                  "(#I + #I)",
                  "(#I - #I)",
                  "(-#I)",
                  "(#B ? #I : #I)",
                  "((int) #L)",
                  "(#i = #I)",
                  "(#i += #I)",
                  "Math.min(#I, #I)",
                  "Math.max(#I, #I)",
                  "Math.addExact(#I, #I)",
                  "Math.toIntExact(#L)",
                  "Long.compare(#L, #L)",
                  "clampInt(#I, #I)",
                  "(#I * 2)",
                  "(7 / #I)",
                  "((int) (byte) #I)",
                  "((Source) this::getA).getA()",
                  "((Source) () -> 2 * ((IntSupplier) this::getA).getAsInt()).getA()",
                  "((IntSupplier) () -> b + 1).getAsInt()",
                  "(new int[] {#I})[0]",
                  "(switch (#I) { case 1 -> #I; default -> #I; })"),
          'L',
              List.of(
                  "(#L + #L)",
                  "(#L - #L)",
                  "(#L + #I)",
                  "(#I - #L)",
                  "(-#L)",
                  "((long) #I)",
                  "(#B ? #L : #L)",
                  "(#l = #L)",
                  "(#l -= #L)",
                  "Math.max(#L, #L)",
                  "Math.subtractExact(#L, #L)",
                  "requireBelow(#L, #L)",
                  "(#L >> 1)",
                  "Long.valueOf(#L).longValue()",
                  "((new long[1])[0] = #L)"),
          'B', List.of("#I #R #I", "#L #R #L", "(#B && #B)", "(#B || #B)"),
          'S',
              List.of(
                  "if (#B) { #S }",
                  "if (#B) { #S } else { #S }",
                  "{ #S #S }",
                  "#i = #I;",
                  "#l = #L;",
                  "x = #I;",
                  "y = #L;",
                  "addToD(#L);",
                  "flag = #B;",
                  "if (#B) throw new IllegalArgumentException();",
                  "if (#B) return #L;",
                  "getA();",
                  "requireBelow(#L, #L);",
                  "for (int #N = 0; #N < 3 && #B; #N++) { #S }",
                  "try { #S #S } catch (RuntimeException #N) { #S }",
                  "try { #S } finally { #S }",
                  "try { a += 1 / (p & 1); } catch (RuntimeException #N) { a = flag ? a : 1; }",
                  "Math.addExact(#l, #L);",
                  "{ x += 2; flag = x #R #I; }",
                  "{ c -= Long.MAX_VALUE; c -= #L; }"));

  private final SplittableRandom random;
  private int nameCount;

  ProgramGenerator(SplittableRandom random) {
    this.random = random;
  }

  /** Returns members that include {@code long method0(int, long)} and the following methods. */
  String generateMembers(int methodCount) {
    StringBuilder members = new StringBuilder(FIXED_MEMBERS);
    for (int index = 0; index < methodCount; index++) {
      String body = expandTemplate("#S ".repeat(random.nextInt(1, 4)), random.nextInt(1, 5));
      members.append(
          "public long method%d(int p, long q) { int x = a; long y = c; %s return 0; }\n"
              .formatted(index, body));
    }
    return members.toString();
  }

  private String expandTemplate(String template, int depth) {
    String text = template.replace("#N", "v" + nameCount++);
    StringBuilder code = new StringBuilder();
    int start = 0;
    for (int marker = text.indexOf('#'); marker >= 0; marker = text.indexOf('#', start)) {
      char symbol = text.charAt(marker + 1);
      boolean isNested = depth > 0 && NESTED_TEMPLATES.containsKey(symbol) && random.nextInt(4) > 0;
      List<String> templates = (isNested ? NESTED_TEMPLATES : LEAF_TEMPLATES).get(symbol);
      code.append(text, start, marker)
          .append(expandTemplate(templates.get(random.nextInt(templates.size())), depth - 1));
      start = marker + 2;
    }
    return code.append(text, start, text.length()).toString();
  }
}
