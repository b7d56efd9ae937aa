package library;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Prints one line for each feature of the client. The argument is the cluster file. */
public class Service {
  public static void main(String[] arguments) {
    System.out.println("Java " + Runtime.version().feature());
    try (TenureClient client =
        TenureClient.builder()
            .clusterFile(Path.of(arguments[0]))
            .build()
            .withRetries(Duration.ofMinutes(1))) {
      Ref<Library> library = client.withIdempotencyKey("create").create(Library::new, "main");
      Library.Loan loan =
          new Library.Loan(
              " Emma ",
              LocalDate.of(2030, 1, 2),
              Optional.of(new BigDecimal("1.50")),
              new TreeMap<>(Map.of("renewals", List.of(1L, 2L))));
      System.out.println(
          client.withIdempotencyKey("lend").call(library, Library::lendBook, loan).equals(loan));
      System.out.println(
          client.call(library, Library::echoLibrary, TenureClient.asContext(library)).getId());
      try {
        client.call(library, Library::requireOpen);
      } catch (Library.ClosedException e) {
        System.out.println(e.getMessage());
      }
      System.out.println(client.listContexts(Library.class).toList().equals(List.of(library)));
      CompletableFuture<Library.Loan> received = new CompletableFuture<>();
      client.subscribe(
          "loans", "mailer", Library.Loan.class, message -> received.complete(message.getValue()));
      System.out.println(received.join().title());
    }
  }
}
