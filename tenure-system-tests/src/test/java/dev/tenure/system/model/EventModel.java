package dev.tenure.system.model;

import dev.tenure.RefusalCode;
import dev.tenure.system.model.VersionTraits.Flag;
import dev.tenure.system.model.VersionTraits.IndexKind;
import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.system.model.VersionTraits.RecordUse;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Event} on a {@link Model}. A rejection's answer is the exception's class. */
final class EventModel {
  private static final String DUPLICATE = "DuplicateContextException";
  private static final String NOT_FOUND = "ContextNotFoundException";
  private static final String OWNERSHIP = "OwnershipException";

  private final Model model;
  private final VersionTraits traits;
  private final String id;
  private final String text;
  private final long number;
  private final @Nullable String email;

  private EventModel(Model model, Event event) {
    this.model = model;
    traits = model.getTraits();
    id = event.id();
    text = event.text();
    number = event.number();
    email = text.isEmpty() ? null : text;
  }

  /** Applies {@code event} to {@code model}, and returns its answer. */
  static String applyEvent(Model model, Event event) {
    EventModel run = new EventModel(model, event);
    return switch (event.kind()) {
      case CREATE_ACCOUNT -> run.createAccount(/* isPremium= */ false);
      case CREATE_PREMIUM -> run.createAccount(/* isPremium= */ true);
      case CREATE_CARD ->
          model.useCountsByCardId.putIfAbsent(event.text(), 0) == null ? "" : DUPLICATE;
      case DELETE_CARD -> run.deleteCard();
      case ASSIGN_MANAGER -> run.assignManager();
      default ->
          model.accounts.containsKey(event.id())
              ? run.callAccount(event.kind(), model.getAccount(event.id()))
              : NOT_FOUND;
    };
  }

  /** Returns whether {@code event} needs an index that may be incomplete, and has its refusal. */
  static boolean mayBeRefused(Model model, Event event, RefusalCode code) {
    return code == RefusalCode.ABORTED
        && model.unbuiltIndexes.stream()
            .anyMatch(field -> needsIndex(event, field, model.getTraits()));
  }

  private static boolean needsIndex(Event event, IndexedField field, VersionTraits traits) {
    boolean isUnique = traits.getIndex(field) == IndexKind.UNIQUE;
    return switch (event.kind()) {
      case CREATE_ACCOUNT, CREATE_PREMIUM -> isUnique;
      case SET_EMAIL -> isUnique && field == IndexedField.EMAIL;
      case SET_CODE -> isUnique && field == IndexedField.CODE;
      case FIND_BY_EMAIL -> field == IndexedField.EMAIL;
      case FIND_BY_CODE -> field == IndexedField.CODE;
      default -> false;
    };
  }

  private String createAccount(boolean isPremium) {
    if (model.accounts.containsKey(id)
        || isDuplicate(IndexedField.EMAIL, email)
        || isDuplicate(IndexedField.CODE, number)) {
      return DUPLICATE;
    }
    AccountModel account = new AccountModel(isPremium);
    account.email = email;
    account.code = number;
    model.accounts.put(id, account);
    return "";
  }

  private String assignManager() {
    String managerId = model.accounts.containsKey(id) ? id : "";
    if (!model.isPurging) {
      model.droppedIds.clear();
    }
    model.managerId = managerId;
    return managerId;
  }

  private String deleteCard() {
    if (model.isCardOwned(text)) {
      return OWNERSHIP;
    }
    return model.useCountsByCardId.remove(text) == null ? NOT_FOUND : "";
  }

  private String callAccount(Event.Kind kind, AccountModel account) {
    boolean hasCard = model.useCountsByCardId.containsKey(text);
    return switch (kind) {
      case DESCRIBE -> account.describeState(model);
      case GET_FEE_COUNT -> String.valueOf(account.feeCount);
      case FIND_ACCOUNT -> String.valueOf(model.accounts.containsKey(text));
      case FIND_CARD -> String.valueOf(hasCard);
      case FIND_BY_EMAIL -> findAccounts(IndexedField.EMAIL, text);
      case FIND_BY_CODE -> findAccounts(IndexedField.CODE, number);
      case SET_EMAIL ->
          isDuplicate(IndexedField.EMAIL, email) ? DUPLICATE : changeAccount(kind, account);
      case SET_CODE ->
          isDuplicate(IndexedField.CODE, number) ? DUPLICATE : changeAccount(kind, account);
      case ATTACH_CARD, USE_CARD -> hasCard ? useCard(kind, account) : NOT_FOUND;
      case DELETE, DELETE_RECURSIVELY ->
          id.equals(model.managerId) ? OWNERSHIP : changeAccount(kind, account);
      case REMOVE_CARD -> String.valueOf(account.cardIds.remove(text));
      case CANCEL_REFUND ->
          String.valueOf(model.timers.removeIf(timer -> timer.number() == account.timerNumber));
      default -> changeAccount(kind, account);
    };
  }

  private String changeAccount(Event.Kind kind, AccountModel account) {
    switch (kind) {
      case SET_FROZEN -> account.isFrozen = number < 3;
      case SET_EMAIL -> account.email = email;
      case SET_CODE -> account.code = number;
      case SET_NOTE -> account.note = traits.hasFlag(Flag.NOTE_FIELD) ? text : account.note;
      case SET_BONUS -> account.bonus += traits.hasFlag(Flag.BONUS_FIELD) ? number : 0;
      case SET_LIMIT -> account.limit = traits.getLayout(RecordUse.LIMIT).createValue(number);
      case SET_COUPONS ->
          account.hasCoupons =
              traits.hasFlag(Flag.FINAL_COUPONS) ? account.hasCoupons : number % 2 != 0;
      case ADD_CARD -> {
        model.useCountsByCardId.putIfAbsent(text, 0);
        account.cardIds.add(text);
      }
      case DELETE -> model.deleteAccount(id);
      case DELETE_RECURSIVELY -> {
        model.deleteAccount(id);
        account.cardIds.stream()
            .filter(cardId -> !model.isCardOwned(cardId))
            .forEach(model.useCountsByCardId::remove);
      }
      case SCHEDULE_REFUND -> {
        account.timerNumber = ++model.timerCount;
        model.timers.add(
            new Model.Timer(
                account.timerNumber,
                model.hour + 1 + (int) (number % 3),
                text,
                traits.getLayout(RecordUse.REFUND).createValue(number)));
      }
      case PUBLISH_PAYMENT ->
          model.backlog.add(
              new Model.Payment(id, traits.getLayout(RecordUse.PAYMENT).createValue(number)));
      default -> throw new IllegalArgumentException(kind + " does not change an account");
    }
    return "";
  }

  private String useCard(Event.Kind kind, AccountModel account) {
    if (kind == Event.Kind.ATTACH_CARD) {
      account.cardIds.add(text);
    }
    return account.cardIds.contains(text)
        ? model.useCountsByCardId.merge(text, 1, Integer::sum) + " " + account.hasCoupons
        : OWNERSHIP;
  }

  private String findAccounts(IndexedField field, Object value) {
    return traits.getIndex(field) == IndexKind.NONE
        ? "IllegalArgumentException"
        : model.findAccountIds(field, value).toString();
  }

  /** An account may keep a value that was a duplicate before the index became unique. */
  private boolean isDuplicate(IndexedField field, @Nullable Object value) {
    if (value == null || traits.getIndex(field) != IndexKind.UNIQUE) {
      return false;
    }
    var holderIds = model.findAccountIds(field, value);
    return !holderIds.isEmpty() && !holderIds.contains(id);
  }
}
