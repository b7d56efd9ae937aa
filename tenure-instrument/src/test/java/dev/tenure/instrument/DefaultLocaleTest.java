package dev.tenure.instrument;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An event's result does not depend on the default locale of the JVM that runs it. */
@Isolated
class DefaultLocaleTest {
  private final Locale originalLocale = Locale.getDefault();

  @AfterEach
  void restoreLocale() {
    Locale.setDefault(originalLocale);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "IRIS".toLowerCase()                                                             | iris
          Optional.of("iris").map(String::toUpperCase).get()                               | IRIS
          String.format("%,.1f", 1234.5)                                                   | 1,234.5
          "%S".formatted("iris")                                                           | IRIS
          DATE.format(java.time.format.DateTimeFormatter.ofPattern("MMMM"))                | July
          DATE.format(new java.time.format.DateTimeFormatterBuilder().appendPattern("EEEE").toFormatter()) | Monday
          DATE.format(java.time.format.DateTimeFormatter.ofLocalizedDate(java.time.format.FormatStyle.SHORT)) | 7/1/30
          Currency.getInstance("EUR").getDisplayName() + Locale.FRENCH.getDisplayLanguage() | EuroFrench
          """)
  void resultIsThatOfTheFixedLocale(String expression, String expected) {
    SubjectDriver driver =
        SubjectDriver.ofMembers(
            "static final LocalDate DATE = LocalDate.of(2030, 7, 1); public String run() { return "
                + expression
                + "; }");
    Locale.setDefault(Locale.forLanguageTag("tr-TR"));
    assertThat(driver.callOriginal(driver.createOriginal(), "run")).isNotEqualTo(expected);
    assertThat(driver.commitCall("run")).isEqualTo(expected);
  }
}
