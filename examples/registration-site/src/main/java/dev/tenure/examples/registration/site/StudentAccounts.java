package dev.tenure.examples.registration.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.event.EventListener;
import org.springframework.core.env.Environment;
import org.springframework.security.core.userdetails.User;
import org.springframework.security.core.userdetails.UserDetails;
import org.springframework.security.core.userdetails.UserDetailsService;
import org.springframework.stereotype.Service;

/**
 * Derives each student's password from a secret key. A university would replace this with its
 * single sign-on: the site only needs the principal's name to be the student's id.
 */
@Service
class StudentAccounts implements UserDetailsService {
  private static final int PASSWORD_BYTE_COUNT = 8;

  private final SecretKeySpec key;

  StudentAccounts(@Value("${site.password-key-file}") String keyFile) throws IOException {
    key = new SecretKeySpec(Files.readAllBytes(Path.of(keyFile)), "HmacSHA256");
  }

  @Override
  public UserDetails loadUserByUsername(String studentId) {
    return new User(studentId, "{noop}" + computePassword(studentId), List.of());
  }

  @EventListener
  void printSampleAccounts(ApplicationReadyEvent event) {
    Environment environment = event.getApplicationContext().getEnvironment();
    for (String studentId :
        environment.getProperty("site.sample-students", String[].class, new String[0])) {
      System.out.printf("Student %s has the password %s%n", studentId, computePassword(studentId));
    }
    System.out.printf(
        "Sign in at http://%s:%s/%n",
        environment.getProperty("server.address"), environment.getProperty("local.server.port"));
  }

  private String computePassword(String studentId) {
    try {
      Mac mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      return HexFormat.of()
          .formatHex(mac.doFinal(studentId.getBytes(UTF_8)), 0, PASSWORD_BYTE_COUNT);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every Java platform provides HmacSHA256", e);
    }
  }
}
