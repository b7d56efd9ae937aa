package dev.tenure.system.issues;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.instrument.ApplicationLoader;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.text.DecimalFormat;
import org.junit.jupiter.api.Test;

/** Contexts that call deterministic functions of Guava and the JDK. */
class RefusedLibraryTest {
  @Context
  public static class DigestUser {
    @Id final String id;

    public DigestUser(String id) {
      this.id = id;
    }

    public byte[] computeHash(byte[] bytes) throws NoSuchAlgorithmException {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    }
  }

  @Context
  public static class HashingUser {
    @Id final String id;

    public HashingUser(String id) {
      this.id = id;
    }

    public byte[] computeHash(byte[] bytes) {
      return Hashing.sha256().hashBytes(bytes).asBytes();
    }
  }

  @Context
  public static class UriUser {
    @Id final String id;

    public UriUser(String id) {
      this.id = id;
    }

    public String parsePath() {
      return URI.create(id).getPath();
    }
  }

  @Context
  public static class DecimalFormatUser {
    @Id final String id;

    public DecimalFormatUser(String id) {
      this.id = id;
    }

    public String formatPrice(double price) {
      return new DecimalFormat("0.00").format(price);
    }
  }

  @Test
  void messageDigestLoads() {
    assertLoads(DigestUser.class);
  }

  @Test
  @ExpectedFailure(message = "uses java.lang.System.currentTimeMillis")
  void guavaHashingLoads() {
    assertLoads(HashingUser.class);
  }

  @Test
  @ExpectedFailure(message = "java.net.URI.create: events may not use this JDK class")
  void uriLoads() {
    assertLoads(UriUser.class);
  }

  @Test
  @ExpectedFailure(message = "java.text.DecimalFormat: events may not use this JDK class")
  void decimalFormatLoads() {
    assertLoads(DecimalFormatUser.class);
  }

  private static void assertLoads(Class<?> contextClass) {
    assertThat(ApplicationLoader.loadClasses(contextClass).getSchema().getClasses()).hasSize(1);
  }
}
