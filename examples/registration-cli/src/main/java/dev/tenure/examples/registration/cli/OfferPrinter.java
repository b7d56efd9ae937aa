package dev.tenure.examples.registration.cli;

import dev.tenure.client.Message;
import dev.tenure.client.Subscription;
import dev.tenure.client.TenureClient;
import dev.tenure.examples.registration.Offer;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.CompletableFuture;

/** The subscriber of {@link Offer#TOPIC}. A real one would send each line as an e-mail. */
final class OfferPrinter {
  private final PrintWriter out;
  private final CompletableFuture<Void> outputFailure = new CompletableFuture<>();

  OfferPrinter(PrintWriter out) {
    this.out = out;
  }

  /** Blocks until the process ends, the output is closed or the subscription is deleted. */
  void printOffers(TenureClient client, String name) {
    try (Subscription subscription = startSubscriber(client, name)) {
      // Acknowledges what has been printed, so that the next subscriber does not repeat it.
      Runtime.getRuntime().addShutdownHook(new Thread(subscription::close));
      CompletableFuture.anyOf(subscription.getTermination(), outputFailure).join();
    }
  }

  private Subscription startSubscriber(TenureClient client, String name) {
    try {
      return client.subscribe(Offer.TOPIC, name, Offer.class, this::printOffer);
    } catch (IllegalArgumentException e) {
      throw new InputException(String.valueOf(e.getMessage()), e);
    }
  }

  private void printOffer(Message<Offer> message) throws IOException {
    Offer offer = message.getValue();
    String text =
        switch (offer.status()) {
          case OFFERED -> "is yours if you accept it before " + offer.expiryTime();
          case EXPIRED -> "was not accepted in time";
          case REVOKED -> "is no longer available, and you are on the waitlist again";
        };
    out.println(
        "%s To %s: the seat in %s %s."
            .formatted(message.getId(), offer.studentId(), offer.sectionId(), text));
    if (out.checkError()) {
      IOException failure = new IOException("cannot write to the standard output");
      outputFailure.completeExceptionally(failure);
      throw failure;
    }
  }
}
