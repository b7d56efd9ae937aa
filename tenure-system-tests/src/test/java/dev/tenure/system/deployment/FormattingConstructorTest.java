package dev.tenure.system.deployment;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import dev.tenure.testkit.SimulatedCluster;
import dev.tenure.testkit.TenureTest;
import org.junit.jupiter.api.Test;

/** A Java client's arguments whose constructors reject their own output. */
@TenureTest(FormattingConstructorTest.Contact.class)
class FormattingConstructorTest {
  public record PhoneRecord(String number) {
    public PhoneRecord {
      number = formatNumber(number);
    }

    static String formatNumber(String number) {
      if (number.length() != 7) {
        throw new IllegalArgumentException("expected 7 digits, got " + number);
      }
      return number.substring(0, 3) + "-" + number.substring(3);
    }
  }

  public static final class PhoneObject {
    final String number;

    public PhoneObject(String number) {
      this.number = PhoneRecord.formatNumber(number);
    }
  }

  @Context
  public static class Contact {
    @Id final String id;

    public Contact(String id) {
      this.id = id;
    }

    public String readRecord(PhoneRecord phone) {
      return phone.number();
    }

    public String readObject(PhoneObject phone) {
      return phone.number;
    }
  }

  private final TenureClient client;
  private final Ref<Contact> contact;

  FormattingConstructorTest(SimulatedCluster cluster) {
    client = cluster.getClient();
    contact = client.create(Contact::new, "contact");
  }

  @Test
  void rejectionOfRecordNamesTheConstructorAndTheRemedy() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.call(contact, Contact::readRecord, new PhoneRecord("5551234")))
        .withMessageContainingAll(
            "PhoneRecord rejects its own output",
            "expected 7 digits, got 555-1234",
            "static factory method");
  }

  @Test
  void rejectionOfObjectNamesTheConstructorAndTheRemedy() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.call(contact, Contact::readObject, new PhoneObject("5551234")))
        .withMessageContainingAll(
            "PhoneObject rejects its own output",
            "expected 7 digits, got 555-1234",
            "static factory method");
  }
}
