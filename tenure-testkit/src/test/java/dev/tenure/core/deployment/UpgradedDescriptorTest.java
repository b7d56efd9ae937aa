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
        .hasMessageContaining("Payment.cents would be empty");
  }

  private static void evolveDescriptor(Application running, int versionNumber, Application next) {
    SchemaDescriptor described = SchemaDescriptor.of(running);
    byte[] bytes =
        new SchemaDescriptor(
                described.getClasses(), List.of(), false, described.getIdentities(), null)
            .encode();
    assertThat(SchemaDescriptor.isCurrentFormat(bytes)).isFalse();
    SchemaDescriptor stored = SchemaDescriptor.upgradeFormat(bytes, described, versionNumber);
    SchemaDescriptor declared = SchemaDescriptor.of(next);
    stored.evolveTo(
        declared,
        Confirmations.ofDrops(List.of()),
        CodeChanges.of(running, stored, next, declared));
  }

  private Application loadApplication(String components) throws IOException {
    CodeBundle bundle =
        SourceBundles.compileSource(
            directory,
            """
            @dev.tenure.Context public class Ledger {
              @dev.tenure.Id final String id;
              public Ledger(String id) { this.id = id; }
              void publishPayment(Payment payment) { dev.tenure.Tenure.publish("payments", id, payment); }
            }
            record Payment(%s) {}
            """
                .formatted(components),
            "-parameters");
    return Application.ofFirstVersion(
        bundle, ApplicationLoader.loadClassFiles(bundle.extractClassFiles()));
  }
}
