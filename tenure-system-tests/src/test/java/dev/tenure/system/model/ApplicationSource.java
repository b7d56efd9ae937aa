package dev.tenure.system.model;

import dev.tenure.system.model.VersionTraits.Flag;
import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.system.model.VersionTraits.MethodOwner;
import dev.tenure.system.model.VersionTraits.RecordUse;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The source of one version of the application, and of its {@link ApplicationClient}. */
final class ApplicationSource {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{(\\w+)}");

  private static final String TEMPLATE =
      """
      package app;
      import dev.tenure.*;
      import dev.tenure.Timer;
      import dev.tenure.client.*;
      import java.time.Duration;
      import java.util.*;
      import java.util.concurrent.CompletableFuture;
      import java.util.function.BiConsumer;
      import java.util.stream.Stream;

      interface Job { String describe(); }
      interface Billable { void addFee(); ${interfaceMembers} }
      ${records}

      @Context abstract class Party implements Billable {
        @Id final String id;
        final List<String> refunds = new ArrayList<>();
        boolean isFrozen;
        ${superclassMembers}
        Party(String id) { this.id = id; }
        void requireUnfrozen() { if (isFrozen) { throw new IllegalStateException("frozen"); } }
      }

      // Few public methods, since the check of a deployment is quadratic in their count.
      @Context ${classAnnotation} class ${Account} extends Party {
        ${classMembers}
        ${codeIndex} ${codeType} code;
        ${couponsModifier} List<String> coupons = new ArrayList<>();
        final Map<String, Card> cards = new HashMap<>();
        int feeCount;
        Limit limit;
        Timer timer;

        public ${Account}(String id, String email, long code) {
          super(id);
          this.${email} = email.isEmpty() ? null : email;
          this.code = (${codeType}) code;
        }
        public void addFee() { requireUnfrozen(); feeCount++; }
        public String read(String kind, String text, long number) {
          return "" + switch (kind) {
            case "GET_FEE_COUNT" -> feeCount;
            case "FIND_ACCOUNT" -> Tenure.findContext(${Account}.class, text).isPresent();
            case "FIND_CARD" -> Tenure.findContext(Card.class, text).isPresent();
            case "FIND_BY_EMAIL" -> findIds("${email}", text);
            case "FIND_BY_CODE" -> findIds("code", number);
            default -> describe();
          };
        }
        public String describe() {
          return getKind() + " " + ${email} + " " + code + " " + ${note} + " " + ${bonus} + " " + feeCount + " " + coupons
              + " " + (limit == null ? null : limit.describe()) + " " + new TreeSet<>(cards.keySet())
              + " " + refunds.stream().sorted().toList();
        }
        public String write(String kind, String text, long number) {
          switch (kind) {
            case "SET_FROZEN" -> isFrozen = number < 3;
            case "SET_EMAIL" -> ${email} = text.isEmpty() ? null : text;
            case "SET_CODE" -> code = (${codeType}) number;
            case "SET_NOTE" -> { ${setNote} }
            case "SET_BONUS" -> { ${setBonus} }
            case "SET_LIMIT" -> limit = Limit.create(number);
            case "SET_COUPONS" -> { ${setCoupons} }
            case "ADD_CARD" -> cards.put(text, Tenure.findContext(Card.class, text).orElseGet(() -> new Card(text)));
            case "REMOVE_CARD" -> { return "" + (cards.remove(text) != null); }
            case "DELETE" -> Tenure.deleteContext(this);
            case "DELETE_RECURSIVELY" -> Tenure.deleteContextRecursively(this);
            case "SCHEDULE_REFUND" -> timer = Tenure.scheduleEvent(
                Duration.ofHours(1 + number % 3), Ref.of(${Account}.class, text), ${Account}::${runJob}, (Job) Refund.create(number));
            case "CANCEL_REFUND" -> { return "" + (timer != null && Tenure.cancelTimer(timer)); }
            case "PUBLISH_PAYMENT" -> Tenure.publish("payments", id, Payment.create(number));
            default -> throw new IllegalArgumentException(kind);
          }
          return "";
        }
        public String useCard(Card card, boolean isAttached) {
          if (isAttached) { cards.put(card.id, card); }
          return ++card.useCount + " " + (coupons != null);
        }
        String getKind() { return "plain"; }
        private static String findIds(String field, Object value) {
          return Tenure.findContexts(${Account}.class, field, value).stream().map(Ref::getId).sorted().toList().toString();
        }
      }

      ${premiumClass}
      ${branchClass}

      @Context class Card {
        @Id final String id;
        int useCount;
        // A recursive deletion reads the members of a card only if it can have any.
        Buyer holder;
        public Card(String id) { this.id = id; }
        public String delete() { Tenure.deleteContext(this); return ""; }
      }

      @Context class Buyer {
        @Id final String id;
        int orderCount;
        Buyer(String id) { this.id = id; }
      }

      @Context class Product {
        @Id final String id;
        ${stockType} stock;
        long ticket;
        int backorderCount;
        Product(String id) { this.id = id; }
        String runOrder(String kind, int amount, boolean hasTicket) {
          switch (kind) {
            case "TAKE", "TAKE_OR_THROW" -> {
              if (stock < amount) {
                if (kind.equals("TAKE_OR_THROW")) { throw new IllegalStateException("sold out"); }
                backorderCount++;
                return "backorder";
              }
              stock -= amount;
            }
            case "REPAY" -> {
              if (stock >= 0) { return "repaid"; }
              stock += amount;
            }
            case "ADD" -> stock += amount;
            case "SUBTRACT" -> stock -= amount;
            case "ADD_EXACT" -> stock = Math.addExact(stock, amount);
            default -> { return "stock " + stock; }
          }
          return hasTicket ? "ticket " + ++ticket : "done";
        }
      }

      @Context class Shop {
        @Id final String id;
        final Product product;
        final List<Buyer> buyers = new ArrayList<>();
        public Shop(String id, int buyerCount) {
          this.id = id;
          product = new Product("product");
          for (int index = 0; index < buyerCount; index++) { buyers.add(new Buyer("b" + index)); }
        }
        public String placeOrder(Buyer buyer, String kind, int amount, boolean hasTicket, boolean readsStock) {
          buyer.orderCount++;
          String answer = product.runOrder(kind, amount, hasTicket);
          return readsStock ? answer + " " + product.stock : answer;
        }
        public String setStock(long stock) { product.stock = (${stockType}) stock; return ""; }
        public String describe() {
          return product.stock + " " + product.ticket + " " + product.backorderCount + " "
              + buyers.stream().mapToInt(buyer -> buyer.orderCount).sum();
        }
      }

      public class Client implements dev.tenure.system.model.ApplicationClient {
        public CompletableFuture<? extends Outcome<?>> submitEvent(
            TenureClient client, String kind, String id, String text, long number) {
          Ref<${Account}> account = Ref.of(${Account}.class, id);
          Ref<Card> card = Ref.of(Card.class, text);
          Ref<Shop> shop = Ref.of(Shop.class, "shop");
          return switch (kind) {
            case "CREATE_ACCOUNT" -> client.submitCreate(${Account}::new, id, text, number);
            ${premiumCase}
            ${branchCases}
            case "CREATE_CARD" -> client.submitCreate(Card::new, text);
            case "DELETE_CARD" -> client.submit(card, Card::delete);
            case "ATTACH_CARD", "USE_CARD" ->
                client.submit(account, ${Account}::useCard, TenureClient.asContext(card), kind.equals("ATTACH_CARD"));
            case "CREATE_SHOP" -> client.submitCreate(Shop::new, "shop", (int) number);
            case "SET_STOCK" -> client.submit(shop, Shop::setStock, number);
            case "DESCRIBE_SHOP" -> client.submit(shop, Shop::describe);
            default -> kind.matches("DESCRIBE|GET_.*|FIND_.*")
                ? client.submit(account, ${Account}::read, kind, text, number)
                : client.submit(account, ${Account}::write, kind, text, number);
          };
        }
        public CompletableFuture<? extends Outcome<?>> submitOrder(
            TenureClient client, String buyerId, String kind, int amount, boolean hasTicket, boolean readsStock) {
          Buyer buyer = TenureClient.asContext(Ref.of(Buyer.class, buyerId));
          return client.submit(Ref.of(Shop.class, "shop"), Shop::placeOrder, buyer, kind, amount, hasTicket, readsStock);
        }
        public Stream<? extends Ref<?>> findAccounts(TenureClient client, Object value) {
          return client.findContexts(${Account}.class, value instanceof String ? "${email}" : "code", value);
        }
        public Stream<? extends Ref<?>> listAccounts(TenureClient client) { return client.listContexts(${Account}.class); }
        public Stream<? extends Ref<?>> listUnownedCards(TenureClient client) { return client.listUnownedContexts(Card.class); }
        public void watchAccount(TenureClient client, String id, WatchListener<String> listener) {
          client.watch(Ref.of(${Account}.class, id), ${Account}::describe, listener);
        }
        public Subscription subscribe(TenureClient client, String name, BiConsumer<Message<?>, String> handler) {
          return client.subscribe("payments", name, Payment.class, message -> handler.accept(message, message.getValue().describe()));
        }
      }
      """;

  private static final String PREMIUM_CLASS =
      """
      @Context %s class Premium extends ${Account} {
        public Premium(String id, String email, long code) { super(id, email, code); }
        @Override String getKind() { return "premium"; }
      }
      """;

  private static final String BRANCH_CLASS =
      """
      @Context class Branch {
        @Id final String id;
        ${Account} manager;
        public Branch(String id) { this.id = id; }
        public String assignManager(String accountId) {
          ${Account} account = Tenure.findContext(${Account}.class, accountId).orElse(null);
          manager = account;
          return account == null ? "" : accountId;
        }
      }
      """;

  private static final String BRANCH_CASES =
      """
      case "CREATE_BRANCH" -> client.submitCreate(Branch::new, "branch");
      case "ASSIGN_MANAGER" -> client.submit(Ref.of(Branch.class, "branch"), Branch::assignManager, id);
      """;

  private final VersionTraits traits;
  private final Map<String, String> variables = new HashMap<>();

  private ApplicationSource(VersionTraits traits) {
    this.traits = traits;
  }

  static String generateSource(VersionTraits traits) {
    ApplicationSource source = new ApplicationSource(traits);
    source.defineClasses();
    source.defineFields();
    source.defineMovableMembers();
    return source.expandVariables(TEMPLATE);
  }

  private void defineClasses() {
    variables.put("Account", traits.getAccountClassName());
    defineByFlag("branchClass", Flag.BRANCH_CLASS, BRANCH_CLASS, "");
    defineByFlag("branchCases", Flag.BRANCH_CLASS, BRANCH_CASES, "");
    defineByFlag("classAnnotation", Flag.RENAMED_CLASS, "@StoredAs(\"app.Account\")", "");
    variables.put(
        "premiumClass",
        switch (traits.subclass()) {
          case CONCRETE -> PREMIUM_CLASS.formatted("");
          case ABSTRACT -> PREMIUM_CLASS.formatted("abstract");
          case ABSENT -> "";
        });
    variables.put(
        "premiumCase",
        traits.subclass() == VersionTraits.Subclass.CONCRETE
            ? "case \"CREATE_PREMIUM\" -> client.submitCreate(Premium::new, id, text, number);"
            : "");
    variables.put(
        "records",
        declareRecord("Limit", "", RecordUse.LIMIT)
            + declareRecord("Refund", "implements Job", RecordUse.REFUND)
            + declareRecord("Payment", "", RecordUse.PAYMENT));
  }

  private void defineFields() {
    variables.put("codeIndex", formatIndex(IndexedField.CODE));
    defineByFlag("codeType", Flag.LONG_CODE, "long", "int");
    defineByFlag("stockType", Flag.LONG_STOCK, "long", "int");
    defineByFlag("note", Flag.NOTE_FIELD, "note", "\"-\"");
    defineByFlag("setNote", Flag.NOTE_FIELD, "note = text;", "");
    defineByFlag("bonus", Flag.BONUS_FIELD, "bonus", "\"-\"");
    defineByFlag("setBonus", Flag.BONUS_FIELD, "bonus += number;", "");
    defineByFlag("couponsModifier", Flag.FINAL_COUPONS, "final", "");
    defineByFlag(
        "setCoupons",
        Flag.FINAL_COUPONS,
        "",
        "coupons = number % 2 == 0 ? null : new ArrayList<>();");
  }

  private void defineMovableMembers() {
    defineByFlag("email", Flag.RENAMED_MEMBERS, "address", "email");
    defineByFlag("runJob", Flag.RENAMED_MEMBERS, "executeJob", "runJob");
    String email =
        formatIndex(IndexedField.EMAIL) + formatStoredName("email") + " String ${email};";
    String runJob =
        formatStoredName("runJob")
            + " public void ${runJob}(Job job) { requireUnfrozen(); refunds.add(job.describe()); }";
    String chargeFee = " void chargeFee() { addFee(); }";
    MethodOwner owner = traits.migrationOwner();
    variables.put(
        "interfaceMembers",
        owner == MethodOwner.INTERFACE || owner == MethodOwner.BOTH ? "default" + chargeFee : "");
    variables.put(
        "superclassMembers",
        selectByFlag(Flag.EMAIL_IN_SUPERCLASS, email, "")
            + selectByFlag(Flag.TIMER_METHOD_IN_SUPERCLASS, runJob, "")
            + (owner == MethodOwner.SUPERCLASS ? "public" + chargeFee : ""));
    variables.put(
        "classMembers",
        selectByFlag(Flag.EMAIL_IN_SUPERCLASS, "", email)
            + selectByFlag(Flag.TIMER_METHOD_IN_SUPERCLASS, "", runJob)
            + selectByFlag(Flag.NOTE_FIELD, "String note;", "")
            + selectByFlag(Flag.BONUS_FIELD, "long bonus;", "")
            + (owner == MethodOwner.CLASS || owner == MethodOwner.BOTH
                ? "public" + chargeFee
                : ""));
  }

  private String declareRecord(String className, String supertypes, RecordUse use) {
    RecordLayout layout = traits.getLayout(use);
    String minimum = "NAME = Math.max(NAME, " + RecordLayout.MINIMUM + ");";
    return """
    record %1$s(%2$s) %3$s {
      %1$s { %4$s }
      static %1$s create(long number) { return new %1$s(%5$s); }
      public String describe() { return %6$s; }
    }
    """
        .formatted(
            className,
            joinComponents(layout, ", ", name -> formatStoredName(name) + " TYPE NAME"),
            supertypes,
            joinComponents(layout, "", _ -> layout.hasMinimum() ? minimum : ""),
            joinComponents(layout, ", ", _ -> "(TYPE) number"),
            joinComponents(layout, " + ", name -> "\"" + name + "=\" + (long) NAME + \";\""));
  }

  /** Joins the texts of {@code formatter}, with the component's {@code TYPE} and {@code NAME}. */
  private String joinComponents(
      RecordLayout layout, String separator, UnaryOperator<String> formatter) {
    String suffix = selectByFlag(Flag.RENAMED_MEMBERS, "Amount", "");
    return layout.typesByName().entrySet().stream()
        .map(component ->
            formatter
                .apply(component.getKey())
                .replace("TYPE", component.getValue())
                .replace("NAME", component.getKey() + suffix))
        .collect(Collectors.joining(separator));
  }

  private String formatIndex(IndexedField field) {
    return switch (traits.getIndex(field)) {
      case NONE -> "";
      case PLAIN -> "@Indexed ";
      case UNIQUE -> "@Indexed(unique = true) ";
    };
  }

  private String formatStoredName(String storedName) {
    return selectByFlag(Flag.RENAMED_MEMBERS, "@StoredAs(\"" + storedName + "\")", "");
  }

  private void defineByFlag(String variable, Flag flag, String withFlag, String withoutFlag) {
    variables.put(variable, selectByFlag(flag, withFlag, withoutFlag));
  }

  private String selectByFlag(Flag flag, String withFlag, String withoutFlag) {
    return traits.hasFlag(flag) ? withFlag : withoutFlag;
  }

  private String expandVariables(String text) {
    return VARIABLE
        .matcher(text)
        .replaceAll(match ->
            Matcher.quoteReplacement(
                expandVariables(
                    Objects.requireNonNull(variables.get(match.group(1)), match.group()))));
  }
}
