package dev.tenure.system.model;

import dev.tenure.system.model.VersionTraits.Flag;
import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.system.model.VersionTraits.RecordUse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The stored state of one account, including that of the fields which the version lacks. */
final class AccountModel {
  /** What the unfinished pass of the migration owes the account. */
  enum MigrationCall {
    OPTIONAL,
    REQUIRED,
    MADE
  }

  final boolean isPremium;
  final NavigableSet<String> cardIds = new TreeSet<>();
  final List<String> refunds = new ArrayList<>();
  @Nullable String email;
  long code;
  @Nullable String note;
  long bonus;
  int feeCount;
  boolean isFrozen;
  boolean hasCoupons = true;
  @Nullable Map<String, Long> limit;

  /** The timer that the account has scheduled last, or 0. */
  int timerNumber;

  MigrationCall migrationCall = MigrationCall.OPTIONAL;

  AccountModel(boolean isPremium) {
    this.isPremium = isPremium;
  }

  AccountModel createCopy() {
    AccountModel copy = new AccountModel(isPremium);
    copy.cardIds.addAll(cardIds);
    copy.refunds.addAll(refunds);
    copy.email = email;
    copy.code = code;
    copy.note = note;
    copy.bonus = bonus;
    copy.feeCount = feeCount;
    copy.isFrozen = isFrozen;
    copy.hasCoupons = hasCoupons;
    copy.limit = limit == null ? null : new HashMap<>(limit);
    copy.timerNumber = timerNumber;
    copy.migrationCall = migrationCall;
    return copy;
  }

  @Nullable Object getValue(IndexedField field) {
    return field == IndexedField.EMAIL ? email : Long.valueOf(code);
  }

  String describeState(Model model) {
    VersionTraits traits = model.getTraits();
    return "%s %s %s %s %s %s %s %s %s %s"
        .formatted(
            isPremium ? "premium" : "plain",
            email,
            code,
            traits.hasFlag(Flag.NOTE_FIELD) ? note : "-",
            traits.hasFlag(Flag.BONUS_FIELD) ? bonus : "-",
            feeCount,
            hasCoupons ? "[]" : null,
            limit == null ? null : model.describeValue(RecordUse.LIMIT, limit),
            cardIds,
            refunds.stream().sorted().toList());
  }
}
