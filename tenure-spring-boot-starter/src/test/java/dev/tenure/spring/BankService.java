package dev.tenure.spring;

import dev.tenure.Ref;
import dev.tenure.client.TenureClient;
import java.util.List;
import java.util.Map;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/** A Spring Boot application with no configuration for Tenure but its properties. */
@EnableAutoConfiguration
@RestController
class BankService {
  record Transfer(Ref<Account> payer, List<Ref<Account>> others, Map<Ref<Account>, Long> shares) {}

  private final TenureClient client;

  BankService(TenureClient client) {
    this.client = client;
  }

  @PostMapping("/accounts/{id}")
  List<Ref<Account>> createAccount(@PathVariable String id) {
    return List.of(client.withIdempotencyKey("create " + id).create(Account::new, id));
  }

  @PostMapping("/accounts/{account}/deposits")
  long depositAmount(@PathVariable Ref<Account> account, @RequestBody long amount) {
    return client.withIdempotencyKey("deposit").call(account, Account::deposit, amount);
  }

  @PostMapping("/transfers")
  Transfer echoTransfer(@RequestBody Transfer transfer) {
    return transfer.shares().containsKey(Ref.of(Account.class, "a")) ? transfer : null;
  }
}
