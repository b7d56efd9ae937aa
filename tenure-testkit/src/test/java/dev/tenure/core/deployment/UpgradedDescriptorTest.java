package dev.tenure.core.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.instrument.ApplicationLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A descriptor without {@link QueuedValues} takes them from the running version. */
class UpgradedDescriptorTest {
  @TempDir Path directory;

  @Test
  void messagesOfTheRunningVersionAreChecked() throws IOException {
    Application running = loadApplication("long dollars, long cents");
    Application retyped = loadApplication("double dollars, long cents");
    Application extended = loadApplication("long dollars, long cents, String note");

    assertThatThrownBy(() -> evolveDescriptor(running, 1, retyped))
        .hasMessageContaining("Payment.dollars changed from long to double");
    assertThatCode(() -> evolveDescriptor(running, 2, extended)).doesNotThrowAnyException();
  }

  @Test
  void removalNeedsConfirmationIfAnEarlierVersionMayHaveLackedAnotherField() throws IOException {
    Application running = loadApplication("long dollars, long cents");
    Application reduced = loadApplication("long cents");

    assertThatCode(() -> evolveDescriptor(running, 1, reduced)).doesNotThrowAnyException();
    assertThatThrownBy(() -> evolveDescriptor(running, 2, reduced))
        .hasMessageContainingAll("before the upgrade are not recorded", "--drop Payment.dollars")
        .hasMessageNotContaining("--drop messages");
  }

  @Test
  void computedComponentMayBeSuppliedOnlyIfTheClusterHasHadADeployment() throws IOException {
    String price =
        "Price price; record Price(int count) { Price { if (count == 0) { count = %d; } } }";
    Application running = loadApplication("long cents", price.formatted(1));
    Application changed = loadApplication("long cents", price.formatted(2));

    assertThatCode(() -> evolveDescriptor(running, 1, changed)).doesNotThrowAnyException();
    assertThat(
            evolveDescriptor(running, 2, running)
                .createHistory(SchemaDescriptor.of(running))
                .drops())
        .isEmpty();
    assertThatThrownBy(() -> evolveDescriptor(running, 2, changed))
        .hasMessageContaining("--drop Price.count");
  }

  @Test
  void unchangedDefaultFromTheClockNeedsConfirmationOnce() throws IOException {
    Application running =
        loadApplication(
            "long cents",
            "Offer offer; record Offer(java.time.Instant time) { Offer { if (time == null) { time = dev.tenure.Tenure.getTime(); } } }");

    assertThatThrownBy(() -> evolveDescriptor(running, 2, running))
        .hasMessageContaining("--drop Offer.time");
    SchemaDescriptor evolved = evolveDescriptor(running, 2, running, "Offer.time");
    assertThatCode(() -> evolveStored(evolved, running, running)).doesNotThrowAnyException();
  }

  @Test
  void confirmedRemovalConfirmsNoOtherChange() throws IOException {
    Application running = loadApplication("long dollars, long cents");
    Application reduced = loadApplication("long cents");
    Application retyped = loadApplication("double cents");
    Application restored = loadApplication("double dollars, long cents");

    SchemaDescriptor evolved =
        SchemaDescriptor.decode(evolveDescriptor(running, 2, reduced, "Payment.dollars").encode());

    assertThatCode(() -> evolveStored(evolved, reduced, reduced)).doesNotThrowAnyException();
    assertThatThrownBy(() -> evolveStored(evolved, reduced, restored))
        .hasMessageContaining("Payment.dollars changed from long to double");
    assertThatThrownBy(() -> evolveDescriptor(running, 2, retyped, "Payment.dollars"))
        .hasMessageContaining("Payment.cents changed from long to double");
    assertThatCode(() -> evolveDescriptor(running, 2, reduced, "messages"))
        .doesNotThrowAnyException();
  }

  private static SchemaDescriptor evolveDescriptor(
      Application running, int versionNumber, Application next, String... droppedNames) {
    SchemaDescriptor described = SchemaDescriptor.of(running);
    byte[] bytes =
        new SchemaDescriptor(
                described.getClasses(), List.of(), false, described.getIdentities(), null)
            .encode();
    assertThat(SchemaDescriptor.isCurrentFormat(bytes)).isFalse();
    SchemaDescriptor stored = SchemaDescriptor.upgradeFormat(bytes, described, versionNumber);
    return evolveStored(SchemaDescriptor.decode(stored.encode()), running, next, droppedNames);
  }

  private static SchemaDescriptor evolveStored(
      SchemaDescriptor stored, Application running, Application next, String... droppedNames) {
    SchemaDescriptor declared = SchemaDescriptor.of(next);
    return stored.evolveTo(
        declared,
        Confirmations.ofDrops(List.of(droppedNames)),
        CodeChanges.of(running, stored, next, declared));
  }

  private Application loadApplication(String components) throws IOException {
    return loadApplication(components, "");
  }

  private Application loadApplication(String components, String members) throws IOException {
    CodeBundle bundle =
        SourceBundles.compileSource(
            directory,
            """
            @dev.tenure.Context public class Ledger {
              @dev.tenure.Id final String id;
              public Ledger(String id) { this.id = id; }
              void publishPayment(Payment payment) { dev.tenure.Tenure.publish("payments", id, payment); }
              %s
            }
            record Payment(%s) {}
            """
                .formatted(members, components),
            "-parameters");
    return Application.ofFirstVersion(
        bundle, ApplicationLoader.loadClassFiles(bundle.extractClassFiles()));
  }
}
