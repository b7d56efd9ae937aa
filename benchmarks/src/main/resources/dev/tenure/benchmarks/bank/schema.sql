CREATE TABLE accounts (id int PRIMARY KEY, balance_cents bigint NOT NULL) WITH (fillfactor = 30);

-- The rows are shuffled, so that the hottest accounts do not share a page.
CREATE PROCEDURE create_accounts(account_count int, initial_cents bigint) LANGUAGE sql AS $$
  INSERT INTO accounts SELECT id, initial_cents FROM generate_series(0, account_count - 1) id ORDER BY hashint4(id);
$$;

-- Locks the higher id first. Low ids are the hot accounts, whose locks are thus held most briefly.
CREATE FUNCTION transfer_cents(payer int, payee int, cents bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF payee > payer THEN
    UPDATE accounts SET balance_cents = balance_cents + cents WHERE id = payee;
  END IF;
  UPDATE accounts SET balance_cents = balance_cents - cents WHERE id = payer AND balance_cents >= cents;
  IF NOT FOUND THEN RAISE 'InsufficientFundsException'; END IF;
  IF payee < payer THEN
    UPDATE accounts SET balance_cents = balance_cents + cents WHERE id = payee;
  END IF;
END $$;
