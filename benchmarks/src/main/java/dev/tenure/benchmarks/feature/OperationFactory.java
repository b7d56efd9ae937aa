package dev.tenure.benchmarks.feature;

import dev.tenure.MethodReference.Function1;
import dev.tenure.MethodReference.Procedure1;
import dev.tenure.Ref;
import dev.tenure.benchmarks.scenario.BulkEvents;
import dev.tenure.client.TenureClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Prepares the state and the operations of one {@link Feature} for inputs of {@code size}. */
record OperationFactory(ShopFixture fixture, int size) {
  /** Returns operations that can be repeated, in their order, any number of times. */
  List<Operation> createOperations(Feature feature) throws IOException, InterruptedException {
    return switch (feature) {
      case READ -> List.of(prepareRead());
      case WRITE -> List.of(prepareIncrements(Shop::incrementCounter, size));
      case FOLLOW_UPS -> List.of(prepareDeferredIncrements(Shop::sendIncrements));
      case FAN_OUT -> List.of(prepareFanOut());
      case DUE_TIMERS -> List.of(prepareDeferredIncrements(Shop::scheduleIncrements));
      case STORED_TIMERS -> prepareStoredTimers();
      case MESSAGES -> List.of(prepareMessages());
      case CART -> List.of(prepareCart());
      case CONTEXTS -> prepareContexts();
      case SORTED_MAP -> List.of(prepareRange());
      case QUEUE -> prepareQueue();
      case LIST -> List.of(prepareInsertion());
      case MUTABLE_OBJECT -> List.of(prepareRowChange());
      case DECIMALS -> List.of(prepareDecimals());
      case RECORDS -> List.of(prepareIncrements(Shop::addQuantities, Shop.createLines(size)));
      case SUBTYPES -> List.of(prepareSubtypes());
      case BYTES -> List.of(prepareBytes());
      case EXCEPTION -> List.of(prepareException());
      case LOOK_UP -> List.of(prepareLookUp());
    };
  }

  private Operation prepareRead() {
    fixture.runSetupEvent(Shop::incrementCounter, 1);
    return fixture.callFunction(Shop::getScaledCounter, size, size);
  }

  private <A> Operation prepareIncrements(Procedure1<Shop, A> method, A argument) {
    return fixture
        .callProcedure(method, argument)
        .withCheck(fixture.expectState(Shop::getCounter, callCount -> callCount * size));
  }

  private Operation prepareDeferredIncrements(Procedure1<Shop, Integer> method) {
    return prepareIncrements(method, size)
        .withWait(callCount -> fixture.awaitCounter(callCount * size));
  }

  private Operation prepareFanOut() {
    List<Ref<Item>> items = createItems();
    return fixture
        .callProcedure(Shop::sendSales, size)
        .withCheck(callCount -> fixture.awaitSaleCounts(items, callCount));
  }

  /** Creates items without an owner, so they are hashed over the shards. */
  private List<Ref<Item>> createItems() {
    TenureClient client = fixture.client();
    return BulkEvents.runEvents(
        client,
        BulkEvents.SMALL_EVENT_WINDOW,
        BulkEvents.streamIndexes(size),
        index -> client.submitCreate(Item::new, fixture.shop().getId() + "-" + index));
  }

  private List<Operation> prepareStoredTimers() {
    return List.of(
        fixture
            .callProcedure(Shop::storeTimers, size)
            .withCheck(fixture.expectState(Shop::getTimerCount, _ -> size)),
        fixture.callFunction(Shop::cancelTimers, size, size));
  }

  /** Each form has its own topic, and its own subscriber. */
  private Operation prepareMessages() {
    MessageSubscribers subscribers = new MessageSubscribers(fixture, size);
    Function1<Shop, Shop.Publication, Integer> method = Shop::publishLines;
    return new Operation(
            () -> {
              Shop.Publication publication = new Shop.Publication(subscribers.javaTopic, size);
              int count = fixture.client().call(fixture.shop(), method, publication);
              subscribers.awaitJavaMessages();
              return count;
            },
            fixture.encodeRequest(method, new Shop.Publication(subscribers.httpTopic, size)),
            "/result",
            size)
        .withHttpContinuation(subscribers::pollHttpMessages);
  }

  private Operation prepareCart() {
    List<Ref<Item>> items = createItems();
    List<String> ids = items.stream().map(Ref::getId).toList();
    List<Item> cart = items.stream().map(TenureClient::asContext).toList();
    fixture.runSetupEvent(Shop::adoptItems, cart);
    return fixture
        .callProcedure(Shop::sellItems, cart, ids)
        .withCheck(fixture.expectState(Shop::sumSaleCounts, callCount -> callCount * size));
  }

  private List<Operation> prepareContexts() {
    return List.of(
        fixture
            .callProcedure(Shop::createItems, size)
            .withCheck(fixture.expectState(Shop::getItemCount, _ -> size)),
        fixture
            .callProcedure(Shop::deleteItems, size)
            .withCheck(fixture.expectState(Shop::getItemCount, _ -> 0)));
  }

  private Operation prepareRange() {
    fixture.runSetupEvent(Shop::fillSortedMap, 2 * size);
    return fixture.callFunction(Shop::getRange, size, Shop.createNames(size));
  }

  private List<Operation> prepareQueue() {
    return List.of(
        fixture
            .callProcedure(Shop::addToQueue, size)
            .withCheck(fixture.expectState(Shop::getQueueSize, _ -> size)),
        fixture.callFunction(Shop::removeFromQueue, size, Shop.createNames(size).getLast()));
  }

  private Operation prepareInsertion() {
    fixture.runSetupEvent(Shop::fillList, size);
    return fixture
        .callProcedure(Shop::insertIntoList, size / 2)
        .withCheck(
            fixture.expectState(Shop::getMiddleElement, callCount -> "inserted" + callCount));
  }

  private Operation prepareRowChange() {
    fixture.runSetupEvent(Shop::fillTable, size);
    return fixture
        .callProcedure(Shop::incrementFirstRow, 1)
        .withCheck(fixture.expectState(Shop::getFirstRowQuantity, callCount -> callCount));
  }

  private Operation prepareDecimals() {
    IntConsumer check =
        fixture.expectState(
            Shop::getTotal, callCount -> BigDecimal.valueOf((long) callCount * size, 2));
    return fixture.callProcedure(Shop::addCents, size).withCheck(check);
  }

  private Operation prepareSubtypes() {
    List<Payment.Card> cards =
        IntStream.range(0, size).mapToObj(Payment.Card::createSample).toList();
    return fixture
        .callProcedure(
            Shop::addPayments,
            List.<Payment>copyOf(cards),
            cards.stream().map(OperationFactory::toJsonTree).toList())
        .withCheck(fixture.expectState(Shop::getCounter, callCount -> callCount * size));
  }

  private static JsonNode toJsonTree(Payment.Card card) {
    return JsonMapper.shared().<ObjectNode>valueToTree(card).put("@type", "Card");
  }

  private Operation prepareBytes() {
    return fixture
        .callProcedure(Shop::storeBytes, createBytes(0))
        .withCheck(fixture.expectState(Shop::getBytes, this::createBytes));
  }

  private byte[] createBytes(int firstByte) {
    byte[] bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    bytes[0] = (byte) firstByte;
    return bytes;
  }

  private Operation prepareException() {
    return new Operation(
        this::catchLines,
        fixture.encodeRequest((Procedure1<Shop, Integer>) Shop::throwLines, size),
        "/exception/fields/lines",
        Shop.createLines(size));
  }

  private List<Shop.Line> catchLines() {
    try {
      fixture.client().call(fixture.shop(), Shop::throwLines, size);
      return List.of();
    } catch (Shop.LinesException e) {
      return e.lines;
    }
  }

  private Operation prepareLookUp() throws IOException, InterruptedException {
    fixture.runSetupEvent(Shop::fillSortedMap, size);
    // Only a request with a key keeps its outcome after the answer.
    byte[] request =
        fixture.encodeRequest(
            (Procedure1<Shop, Integer>) Shop::getRange,
            size,
            "Idempotency-Key: " + fixture.shop().getId());
    String requestId =
        JsonClient.selectMember(fixture.jsonClient().sendRequest(request), "/request_id")
            .asString();
    return new Operation(
            () -> fixture.client().lookUpOutcome(requestId).join().getOrThrow(),
            fixture.jsonClient().encodeGet("outcomes/" + requestId),
            "/result",
            Shop.createNames(size))
        .withoutJavaResult();
  }
}
