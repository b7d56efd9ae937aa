package library;

import dev.tenure.Context;
import dev.tenure.Id;
import dev.tenure.Tenure;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/** Uses each feature for which a client reads or generates class files. */
@Context
public class Library {
  public record Loan(
      String title, LocalDate due, Optional<BigDecimal> fee, SortedMap<String, List<Long>> notes) {
    public Loan {
      title = title.strip();
    }
  }

  public static class ClosedException extends RuntimeException {
    private final Library library;

    ClosedException(Library library) {
      this.library = library;
    }

    @Override
    public String getMessage() {
      return library.describeState();
    }
  }

  @Id private final String id;
  private int loanCount;

  public Library(String id) {
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public String describeState() {
    return id + " has " + loanCount + " loan";
  }

  public Loan lendBook(Loan loan) {
    loanCount++;
    Tenure.publish("loans", id, loan);
    return loan;
  }

  public Library echoLibrary(Library other) {
    return other;
  }

  public void requireOpen() {
    throw new ClosedException(this);
  }
}
