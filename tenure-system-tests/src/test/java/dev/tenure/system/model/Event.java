package dev.tenure.system.model;

import java.util.random.RandomGenerator;

/**
 * A call or a creation.
 *
 * @param id the account that is called or created
 * @param text an e-mail address, of which the empty one is null, or the id of another context
 */
record Event(Kind kind, String id, String text, long number) {
  static final int ACCOUNT_COUNT = 7;
  static final int CARD_COUNT = 5;

  /** The count of distinct addresses, codes and amounts. */
  static final int VALUE_COUNT = 10;

  enum Kind {
    CREATE_ACCOUNT,
    CREATE_PREMIUM,
    CREATE_CARD,
    DELETE_CARD,
    ATTACH_CARD,
    USE_CARD,
    ASSIGN_MANAGER,
    DESCRIBE,
    GET_FEE_COUNT,
    SET_FROZEN,
    SET_EMAIL,
    SET_CODE,
    SET_NOTE,
    SET_BONUS,
    SET_LIMIT,
    SET_COUPONS,
    FIND_ACCOUNT,
    FIND_CARD,
    FIND_BY_EMAIL,
    FIND_BY_CODE,
    ADD_CARD,
    REMOVE_CARD,
    DELETE,
    DELETE_RECURSIVELY,
    SCHEDULE_REFUND,
    CANCEL_REFUND,
    PUBLISH_PAYMENT
  }

  static Event drawEvent(Kind kind, String id, RandomGenerator random) {
    String text =
        switch (kind) {
          case CREATE_CARD, DELETE_CARD, ATTACH_CARD, USE_CARD, FIND_CARD, ADD_CARD, REMOVE_CARD ->
              "c" + random.nextInt(CARD_COUNT);
          case FIND_ACCOUNT, SCHEDULE_REFUND -> drawAccountId(random);
          case CREATE_ACCOUNT, CREATE_PREMIUM, SET_EMAIL ->
              random.nextInt(8) == 0 ? "" : "e" + random.nextInt(VALUE_COUNT);
          default -> "e" + random.nextInt(VALUE_COUNT);
        };
    return new Event(kind, id, text, random.nextInt(VALUE_COUNT));
  }

  static String drawAccountId(RandomGenerator random) {
    return "a" + random.nextInt(ACCOUNT_COUNT);
  }
}
