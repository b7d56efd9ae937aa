package dev.tenure.examples.registration.cli;

import static dev.tenure.examples.registration.cli.SampleCatalog.SECTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.examples.registration.Listing;
import dev.tenure.examples.registration.Meeting;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class CatalogReaderTest {
  @TempDir Path directory;

  @BeforeEach
  void writeCatalog() throws IOException {
    SampleCatalog.writeFiles(directory);
  }

  @Test
  void readsACleanCatalog() {
    Catalog catalog = CatalogReader.readCatalog(directory);
    assertThat(catalog.departments().get("physics").name()).isEqualTo("Physics, applied");
    assertThat(catalog.sections().get("algebra-2"))
        .isEqualTo(
            new Catalog.SectionRow(
                new Listing("algebra-2", "algebra", "math", 4, new Meeting("TR", 780, 840)), 1200));
    assertThat(catalog.students().get("s1").departmentIds()).containsExactly("math", "physics");
    assertThat(catalog.enrollments()).containsExactly(new Catalog.EnrollmentRow("s1", "algebra-1"));
  }

  @Test
  void readsFilesWhoseNamesHaveCapitals() throws IOException {
    Catalog expected = CatalogReader.readCatalog(directory);
    Files.move(directory.resolve("enrollments.csv"), directory.resolve("Enrollments.csv"));
    Files.move(directory.resolve("courses.csv"), directory.resolve("COURSES.CSV"));
    assertThat(CatalogReader.readCatalog(directory)).isEqualTo(expected);
  }

  @Test
  void refusesToSkipAMisnamedOptionalFile() throws IOException {
    Files.move(directory.resolve("enrollments.csv"), directory.resolve("enrollments.csv.txt"));
    assertThatThrownBy(() -> CatalogReader.readCatalog(directory))
        .hasMessageContaining("enrollments.csv.txt is not read");
  }

  @ParameterizedTest
  @CsvSource({
    "'', 'line 2'",
    "'s4,10,math,needs a 12\" ruler', 'students.csv:2: field 4 opens a quote'",
    "'s4,10,math,\"late, again\"', 'students.csv:2: field 4 opens a quote'"
  })
  void reportsAnUnclosedQuoteInAnExtraColumn(String lastRow, String expectedMessage)
      throws IOException {
    Files.writeString(
        directory.resolve("students.csv"),
        "student_id,max_credits,department_ids,note\ns1,10,math,\"transfer\ns2,10,math\n"
            + lastRow);
    assertThatThrownBy(() -> CatalogReader.readCatalog(directory))
        .hasMessageContaining("students.csv")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void readsANoteOfSeveralLines() throws IOException {
    Files.writeString(
        directory.resolve("students.csv"),
        "student_id,max_credits,department_ids,note\ns1,10,math,\"first\nsecond, last\"\ns2,10,math\n");
    assertThat(CatalogReader.readCatalog(directory).students()).containsOnlyKeys("s1", "s2");
  }

  static List<String> listSpreadsheetVariants() {
    return List.of(
        "\uFEFF" + SECTIONS.replace("\n", "\r\n"),
        "sep=;\n" + SECTIONS.replace(',', ';').replace("1200", "1200,00"),
        SECTIONS.replace(',', '\t'),
        SECTIONS.replaceAll("([^,\n]+)", "\"$1\"").replace(',', ';'),
        SECTIONS.replaceAll("(?m)^([^,]*),(.*)$", "$2,note,$1"),
        SECTIONS.replace("section_id,course_id", "Section ID, COURSE_ID "),
        "Fall sections,,\n\n" + SECTIONS.replace("\n", "\n,,,,,\n\n"),
        SECTIONS
            .replace("09:00", "9:00")
            .replace("13:00", "1:00:00 PM")
            .replace("14:00", "14:00:00"),
        SECTIONS.replace("1200", "\"1,200\"").replace(",5,", ",5.0,"),
        SECTIONS.replace("1200", "1.200E+03"),
        SECTIONS.replace("09:00,10:00", "9:00,10:00 AM"),
        SECTIONS.replace(":00\n", ":00,\n"),
        SECTIONS.replace("09:00", "900").replace("09:30", "0930").replace("13:00", "1300"),
        SECTIONS.replace("09:00", "9 am").replace("09:30", "9.30a").replace("13:00", "1PM"),
        SECTIONS.replace(",,,\n", ",TBA,TBA,\n"),
        SECTIONS.replace("MW", "mw").replace(",,,\n", ""));
  }

  @ParameterizedTest
  @MethodSource("listSpreadsheetVariants")
  void readsASpreadsheetVariantLikeTheCleanFile(String variant) throws IOException {
    Catalog expected = CatalogReader.readCatalog(directory);
    Files.writeString(directory.resolve("sections.csv"), variant);
    assertThat(CatalogReader.readCatalog(directory)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          departments.csv | math,Again,5                | 4: department_id 'math' is a duplicate
          departments.csv | Total,,11                   | 4: this looks like a row of totals
          departments.csv | art,Art, fine,5             | 4: the row has 4 fields and the header has 3
          departments.csv | art,Art,1.000               | 4: quota '1.000' is ambiguous; write 1000 or 1
          departments.csv | art,Art,1.2E+05             | 4: quota '1.2E+05' may have been rounded
          departments.csv | art,Art,-1                  | 4: quota must be from 0
          courses.csv     | sets,Math,Sets,4,5          | 6: department_id 'Math' is not defined
          courses.csv     | sets,math,Sets,3.5,5        | 6: credits must be a whole number
          courses.csv     | sets,math,Sets,3.500,5      | 6: credits must be a whole number
          students.csv    | s5,1.000,math               | 6: max_credits '1.000' is ambiguous
          sections.csv    | x,logic,5,Di,09:00,10:00    | 7: days must be letters of MTWRFSU or
          sections.csv    | x,logic,5,/,09:00,10:00     | 7: days must be letters of MTWRFSU or
          sections.csv    | x,logic,5,FR,09:00,10:00    | 7: days 'FR' is ambiguous; write Fri, or Fri Thu
          sections.csv    | x,logic,5,TUFR,09:00,10:00  | 7: days 'TUFR' is ambiguous
          sections.csv    | x,logic,5,TU,09:00,10:00    | 7: days 'TU' is ambiguous; write Tue, or Tue Sun
          sections.csv    | x,logic,5,MTU,09:00,10:00   | 7: days 'MTU' is ambiguous
          sections.csv    | x,logic,5,TH,09:00,10:00    | 7: days 'TH' is ambiguous; write Thu, or Tue Thu
          sections.csv    | x,logic,5,M-W,09:00,10:00   | 7: days 'M-W' may be a range
          sections.csv    | x,logic,5,M-W F,09:00,10:00 | 7: days 'M-W F' may be a range
          sections.csv    | x,logic,5,MTWTF,09:00,10:00 | 7: days 'MTWTF' has Tue twice
          sections.csv    | x,logic,5,TBA,09:00,10:00   | 7: days must be letters of MTWRFSU or
          sections.csv    | x,logic,5,M,9.50,10.50      | 7: start_time must be a time of day
          sections.csv    | x,logic,5,M,9,10            | 7: start_time must be a time of day
          sections.csv    | x,logic,5,,09:00,10:00      | 7: days is empty
          sections.csv    | x,logic,5,M,11:00,1:00      | 7: end_time 1:00 is not after start_time 11:00
          sections.csv    | x,logic,5,M,09:00,25:00     | 7: end_time must be a time of day
          sections.csv    | x,logic,5,M,1:00,2:15 PM    | 7: start_time 1:00 is ambiguous
          students.csv    | 74311.0,10,math             | 6: student_id '74311.0' looks like a formatted number
          students.csv    | "72,570",10,math            | 6: student_id '72,570' looks like a formatted number
          students.csv    | 7.43E+11,10,math            | 6: student_id '7.43E+11' looks like a formatted number
          students.csv    | s 5,10,math                 | 6: student_id 's 5' contains white space
          students.csv    | =1+1,10,math                | 6: student_id '=1+1' starts with '='
          courses.csv     | @sets,math,Sets,4,5         | 6: course_id '@sets' starts with '@'
          students.csv    | s5,10,                      | 6: department_ids is empty
          students.csv    | s5,10,math math             | 6: department_ids has 'math' more than once
          enrollments.csv | s1,logic-1                  | 3: enrollment of student 's1' in section 'logic-1' violates TIME_CONFLICT
          enrollments.csv | s2,algebra-1                | 3: enrollment of student 's2' in section 'algebra-1' violates SECTION_FULL
          """)
  void reportsABadRowWithItsFileLineAndCause(String fileName, String row, String expectedError)
      throws IOException {
    Files.writeString(directory.resolve(fileName), row + "\n", StandardOpenOption.APPEND);
    assertError(fileName + ":" + expectedError);
  }

  /** {@code otherDays} are those of an earlier row, and may show the file's notation. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TR   | TTH                 | TR
          TR   | tth                 | TR
          TR   | TTh                 | TR
          TR   | TuTh                | TR
          TR   | TUTH                | TR
          TR   | T/TH                | TR
          TR   | Tu                  | T
          TR   | Su                  | U
          TR   | SaSu                | SU
          TR   | Tues. & Thurs.      | TR
          TR   | Mondays and Fridays | MF
          TR   | Mon, Wed, Fri       | MWF
          TR   | M W F               | MWF
          TR   | M-W-F               | MWF
          TR   | -T-R---             | TR
          TR   | MOWEFR              | MWF
          TR   | MTWTHF              | MTWRF
          TR   | MTWHF               | MTWRF
          TR   | THU                 | R
          TR   | SAT                 | S
          TR   | UT                  | UT
          TR   | SU                  | SU
          F    | su                  | SU
          ''   | MTWRFSU             | MTWRFSU
          TTH  | TU                  | T
          TTH  | TH                  | R
          TTH  | MTH                 | MR
          MOWE | FR                  | F
          SA   | SU                  | U
          H    | TH                  | TR
          """)
  void readsDaysInTheNotationOfTheirFile(String otherDays, String days, String expectedDays)
      throws IOException {
    writeSections(otherDays, days);
    assertThat(CatalogReader.readCatalog(directory).sections().get("logic-1").listing().meeting())
        .extracting(Meeting::days)
        .isEqualTo(expectedDays);
  }

  @ParameterizedTest
  @CsvSource({"MW, TU", "MW, tu", "TR, TU", "MWF, TH", "'', SU", "TU, SU", "TuR, SU"})
  void reportsAmbiguousDaysIfNoOtherRowShowsTheNotation(String otherDays, String days)
      throws IOException {
    writeSections(otherDays, days);
    assertError("sections.csv:3: days '" + days + "' is ambiguous");
  }

  private void writeSections(String firstDays, String secondDays) throws IOException {
    Files.writeString(
        directory.resolve("sections.csv"),
        """
        section_id,course_id,capacity,days,start_time,end_time
        algebra-1,algebra,1,%s
        logic-1,logic,5,"%s",09:30,10:30
        """
            .formatted(firstDays.isEmpty() ? "" : firstDays + ",09:00,10:00", secondDays));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {",|4.000|18.000", ";|4,000|18,000", ";|4.000|18.000", ",|4.0000|18.00"})
  void readsCreditsWithDecimals(String separator, String credits, String maxCredits)
      throws IOException {
    for (String fileName : List.of("courses.csv", "students.csv")) {
      SampleCatalog.replaceText(directory.resolve(fileName), ",", separator);
    }
    SampleCatalog.replaceText(
        directory.resolve("courses.csv"), "Logic" + separator + 4, "Logic" + separator + credits);
    SampleCatalog.replaceText(directory.resolve("students.csv"), "10", maxCredits);
    Catalog catalog = CatalogReader.readCatalog(directory);
    assertThat(catalog.courses().get("logic").definition().credits()).isEqualTo(4);
    assertThat(catalog.students().get("s1").maxCredits()).isEqualTo(18);
  }

  @Test
  void reportsDataRowsAboveTheHeader() throws IOException {
    Files.writeString(
        directory.resolve("enrollments.csv"), "s1,algebra-1\nstudent_id,section_id\n");
    assertError("enrollments.csv:1: a data row is above the header of line 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          department_id,name,quota,notes      | math,Mathematics,2,200,
          department_id,name,quota,notes      | math,Mathematics,2,200
          department_id,name,quota,notes,dean | math,Mathematics,2,200,closed
          department_id,quota,name,notes      | math,2,200,Mathematics
          """)
  void reportsAnUnquotedNumberBeforeAnIgnoredColumn(String header, String row) throws IOException {
    Files.writeString(directory.resolve("departments.csv"), header + "\n" + row + "\n");
    assertError("departments.csv:2: quota and the next field may be the one number 2,200");
  }

  @Test
  void readsNumbersThatCannotBeSplit() throws IOException {
    Files.writeString(
        directory.resolve("departments.csv"),
        "department_id,name,quota,room\nmath,,\"30\",101\nphysics,,30.0,101\nart,,30,\"101\"\n");
    SampleCatalog.replaceText(directory.resolve("courses.csv"), "capacity", "capacity,room");
    SampleCatalog.replaceText(directory.resolve("courses.csv"), "Logic,4,5", "Logic,4,200,B12");
    Catalog catalog = CatalogReader.readCatalog(directory);
    assertThat(catalog.departments().values())
        .extracting(Catalog.DepartmentRow::quota)
        .containsExactly(30, 30, 30);
    assertThat(catalog.courses().get("logic").definition().capacity()).isEqualTo(200);
  }

  @Test
  void reportsAnIdThatNoContextCanHave() throws IOException {
    SampleCatalog.replaceText(directory.resolve("students.csv"), "s4", "s".repeat(1025));
    assertError("students.csv:5: student_id has 1025 characters");
  }

  @Test
  void reportsAMissingColumnAMissingFileAndAnotherEncoding() throws IOException {
    SampleCatalog.replaceText(directory.resolve("students.csv"), "max_credits", "credits");
    assertError("students.csv:1: the header lacks max_credits");
    Files.delete(directory.resolve("courses.csv"));
    assertError("courses.csv: no such file");
    Files.writeString(
        directory.resolve("departments.csv"),
        "fr,Français,5\n",
        StandardCharsets.ISO_8859_1,
        StandardOpenOption.APPEND);
    assertError("is not valid UTF-8");
  }

  private void assertError(String expectedText) {
    assertThatThrownBy(() -> CatalogReader.readCatalog(directory))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedText);
  }
}
