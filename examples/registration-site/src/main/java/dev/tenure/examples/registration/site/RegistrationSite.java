package dev.tenure.examples.registration.site;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.scheduling.annotation.EnableScheduling;

/** Starts the site. The Tenure starter provides its client. */
@SpringBootApplication(proxyBeanMethods = false)
@EnableScheduling
public class RegistrationSite {
  public static void main(String[] arguments) {
    SpringApplication.run(RegistrationSite.class, arguments);
  }
}
