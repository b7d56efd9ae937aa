package dev.tenure.system.model;

import dev.tenure.Ref;
import dev.tenure.client.Message;
import dev.tenure.client.Outcome;
import dev.tenure.client.Subscription;
import dev.tenure.client.TenureClient;
import dev.tenure.client.WatchListener;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The typed calls of one version. {@link ApplicationSource} generates the implementation. */
public interface ApplicationClient {
  /** Submits the {@link Event} with these components. */
  CompletableFuture<? extends Outcome<?>> submitEvent(
      TenureClient client, String kind, String id, String text, long number);

  /** Submits the {@link ShopModel.Order} with these components. */
  CompletableFuture<? extends Outcome<?>> submitOrder(
      TenureClient client,
      String buyerId,
      String kind,
      int amount,
      boolean hasTicket,
      boolean readsStock);

  /** Finds by e-mail address if {@code value} is a string, and otherwise by code. */
  Stream<? extends Ref<?>> findAccounts(TenureClient client, Object value);

  Stream<? extends Ref<?>> listAccounts(TenureClient client);

  Stream<? extends Ref<?>> listUnownedCards(TenureClient client);

  /** Watches the description of the account {@code id} for as long as the cluster runs. */
  void watchAccount(TenureClient client, String id, WatchListener<String> listener);

  /** Passes each payment with its text to {@code handler}. */
  Subscription subscribe(TenureClient client, String name, BiConsumer<Message<?>, String> handler);
}
