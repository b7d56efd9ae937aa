package dev.tenure.system.model;

import dev.tenure.core.deployment.Confirmations;
import dev.tenure.core.map.ClusterVersion;
import dev.tenure.system.model.VersionTraits.Flag;
import dev.tenure.system.model.VersionTraits.IndexKind;
import dev.tenure.system.model.VersionTraits.IndexedField;
import dev.tenure.system.model.VersionTraits.RecordUse;
import dev.tenure.system.model.VersionTraits.Subclass;
import dev.tenure.testkit.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The effect of an accepted deployment on a {@link Model}. Only a confirmation changes stored
 * state, so a change that the cluster accepts wrongly shows in a later answer.
 */
final class DeploymentModel {
  private DeploymentModel() {}

  /** Returns whether the manual promises that {@code next} needs no confirmation. */
  static boolean isCompatible(Model model, VersionTraits next) {
    VersionTraits running = model.getTraits();
    return next.keepsStateOf(running)
        && model.history.stream().allMatch(running::keepsStateOf)
        && !changesSuppliedComponent(model, next);
  }

  /** Any change of a record changes its constructor, if that has a minimum. */
  private static boolean changesSuppliedComponent(Model model, VersionTraits next) {
    return Stream.of(RecordUse.values())
        .anyMatch(use -> {
          RecordLayout layout = model.getTraits().getLayout(use);
          return !layout.equals(next.getLayout(use))
              && layout.typesByName().keySet().stream()
                  .anyMatch(name -> model.isSupplied(use, name));
        });
  }

  /** Throws if {@code value} would lose a supplied component without a confirmation. */
  private static void requireSameDefaults(
      Model model,
      VersionTraits next,
      Confirmations confirmations,
      RecordUse use,
      Map<String, Long> value) {
    RecordLayout layout = next.getLayout(use);
    for (String name : layout.typesByName().keySet()) {
      if (!value.containsKey(name)
          && model.isSupplied(use, name)
          && !layout.hasMinimum()
          && confirmations.droppedNames().stream()
              .noneMatch(dropped -> getStoredName(dropped).equalsIgnoreCase(use + "." + name))) {
        throw new Violation(
            "model",
            "without a confirmation, the %s %s has lost its default of %s"
                .formatted(use, value, name));
      }
    }
  }

  static void applyDeployment(
      Model model, VersionTraits next, Confirmations confirmations, int activeVersion) {
    VersionTraits running = model.getTraits();
    if (next.narrowsFieldOf(running)) {
      throw new Violation("model", "a deployment has narrowed a field");
    }
    Stream.concat(model.timers.stream(), model.deadLetters.stream())
        .forEach(timer -> {
          requireSameMeaning(next, RecordUse.REFUND, timer.refund());
          requireSameDefaults(model, next, confirmations, RecordUse.REFUND, timer.refund());
        });
    model.backlog.forEach(payment -> {
      requireSameMeaning(next, RecordUse.PAYMENT, payment.value());
      requireSameDefaults(model, next, confirmations, RecordUse.PAYMENT, payment.value());
    });
    model.accounts.values().stream()
        .filter(account -> account.limit != null)
        .forEach(account ->
            requireSameDefaults(model, next, confirmations, RecordUse.LIMIT, account.limit));
    // The confirmation of a changed default erases nothing.
    confirmations.droppedNames().stream()
        .filter(name ->
            !name.startsWith("Limit.") || !listFieldNames(next).contains(getStoredName(name)))
        .forEach(name -> dropState(model, name));
    List<String> reusedNames =
        confirmations.reusedNames().stream().map(DeploymentModel::getStoredName).toList();
    for (String name : listFieldNames(next)) {
      if (!listFieldNames(running).contains(name) && !reusedNames.contains(name)) {
        dropState(model, name);
      }
    }
    // A class that returns can need a new index, since its entries from before may remain.
    boolean hasReturnedClass =
        next.subclass() == Subclass.CONCRETE
            && running.subclass() != Subclass.CONCRETE
            && model.history.stream().anyMatch(traits -> traits.subclass() == Subclass.CONCRETE);
    for (IndexedField field : IndexedField.values()) {
      if (next.getIndex(field) == IndexKind.NONE) {
        model.unbuiltIndexes.remove(field);
      } else if (running.getIndex(field) == IndexKind.NONE
          || hasReturnedClass
          || (activeVersion < ClusterVersion.VERSION_9
              && needsVerification(running, next, field))) {
        model.unbuiltIndexes.add(field);
      }
    }
    model.history.add(next);
  }

  /** Before version 9, an index that needs a verification is built again. */
  private static boolean needsVerification(
      VersionTraits running, VersionTraits next, IndexedField field) {
    return next.getIndex(field).compareTo(running.getIndex(field)) > 0
        || (running.subclass() == Subclass.CONCRETE && next.subclass() != Subclass.CONCRETE)
        || (field == IndexedField.EMAIL
            && next.hasFlag(Flag.EMAIL_IN_SUPERCLASS) != running.hasFlag(Flag.EMAIL_IN_SUPERCLASS));
  }

  /** Converts a name that a refusal has printed. */
  static String getStoredName(String name) {
    return name.replace("Customer.", "Account.")
        .replace("Premium.", "Account.")
        .replace("Amount", "");
  }

  /** Returns the stored names of the fields that a version can lack. */
  private static List<String> listFieldNames(VersionTraits traits) {
    List<String> names = new ArrayList<>();
    if (traits.hasFlag(Flag.NOTE_FIELD)) {
      names.add("Account.note");
    }
    if (traits.hasFlag(Flag.BONUS_FIELD)) {
      names.add("Account.bonus");
    }
    traits
        .getLayout(RecordUse.LIMIT)
        .typesByName()
        .keySet()
        .forEach(name -> names.add("Limit." + name));
    return names;
  }

  private static void dropState(Model model, String name) {
    String storedName = getStoredName(name);
    for (String id : List.copyOf(model.accounts.keySet())) {
      AccountModel account = model.getAccount(id);
      if (storedName.equals("Premium") && account.isPremium) {
        model.deleteAccount(id);
        model.droppedIds.add(id);
        model.isPurging = true;
      } else if (storedName.equals("Account.note")) {
        account.note = null;
      } else if (storedName.equals("Account.bonus")) {
        account.bonus = 0;
      } else if (account.limit != null) {
        account.limit.keySet().removeIf(component -> storedName.equals("Limit." + component));
      }
    }
  }

  private static void requireSameMeaning(
      VersionTraits next, RecordUse use, Map<String, Long> value) {
    if (next.getLayout(use).replacesComponentOf(value)) {
      throw new Violation(
          "model",
          "without a confirmation, the pending %s %s would be read as %s"
              .formatted(use, value, next.getLayout(use).describeValue(value, _ -> false)));
    }
  }
}
