-- TPC-C's New-Order and Payment, with the same columns and initial values as the contexts.
-- Each transaction locks its most contended rows last.

CREATE TABLE warehouses (id int PRIMARY KEY, tax_percent int);
CREATE TABLE warehouse_revenues (
  warehouse_id int, stripe int, cents bigint, PRIMARY KEY (warehouse_id, stripe)
) WITH (fillfactor = 10);
CREATE TABLE districts (
  warehouse_id int, id int, tax_percent int, next_order_id bigint, PRIMARY KEY (warehouse_id, id)
) WITH (fillfactor = 10);
-- A separate table, so that Payment does not conflict with New-Order.
CREATE TABLE district_revenues (
  warehouse_id int, district_id int, cents bigint, PRIMARY KEY (warehouse_id, district_id)
) WITH (fillfactor = 10);
CREATE TABLE customers (
  warehouse_id int, district_id int, id int, discount_percent int, balance_cents bigint, paid_cents bigint,
  payment_count int, PRIMARY KEY (warehouse_id, district_id, id)
) WITH (fillfactor = 70);
CREATE TABLE stock (
  warehouse_id int, item_id int, price_cents bigint, quantity int, sold_quantity bigint, order_count int,
  remote_order_count int, PRIMARY KEY (warehouse_id, item_id)
) WITH (fillfactor = 70);
-- An order contains its lines, as in the contexts.
CREATE TABLE orders (
  warehouse_id int, district_id int, id bigint, customer_id int, entry_time timestamptz,
  supplier_ids int[], item_ids int[], item_quantities int[], amounts_cents bigint[],
  PRIMARY KEY (warehouse_id, district_id, id));
CREATE TABLE new_orders (warehouse_id int, district_id int, id bigint, PRIMARY KEY (warehouse_id, district_id, id));
CREATE TABLE history (
  warehouse_id int, district_id int, customer_warehouse_id int, customer_district_id int, customer_id int,
  time timestamptz, cents bigint);

CREATE PROCEDURE create_warehouses(warehouse_count int, customer_count int, item_count int) LANGUAGE sql AS $$
  INSERT INTO warehouses SELECT generate_series(0, warehouse_count - 1), 8;
  INSERT INTO warehouse_revenues
    SELECT id, generate_series(0, current_setting('benchmark.stripes')::int - 1), 0 FROM warehouses;
  INSERT INTO districts SELECT id, generate_series(0, 9), 5, 1 FROM warehouses;
  INSERT INTO district_revenues SELECT warehouse_id, id, 0 FROM districts;
  INSERT INTO customers SELECT warehouse_id, id, generate_series(0, customer_count - 1), 10, 0, 0, 0 FROM districts;
  INSERT INTO stock
    SELECT id, item, 100 + item * 37 % 9901, 50, 0, 0, 0 FROM warehouses, generate_series(0, item_count - 1) item;
$$;

-- The lines must be sorted by supplier and item, which is the lock order.
CREATE FUNCTION place_order(
  warehouse int, district int, customer int, suppliers int[], items int[], quantities int[],
  OUT new_order_id bigint, OUT total_cents bigint
) LANGUAGE plpgsql AS $$
DECLARE
  amount bigint;
  amounts bigint[];
  subtotal bigint := 0;
  district_tax int;
BEGIN
  FOR line IN 1 .. cardinality(items) LOOP
    UPDATE stock
      SET quantity = quantity - quantities[line] + CASE WHEN quantity - quantities[line] < 10 THEN 91 ELSE 0 END,
          sold_quantity = sold_quantity + quantities[line],
          order_count = order_count + 1,
          remote_order_count = remote_order_count + (suppliers[line] <> warehouse)::int
      WHERE warehouse_id = suppliers[line] AND item_id = items[line]
      RETURNING price_cents * quantities[line] INTO amount;
    IF NOT FOUND THEN RAISE 'NOT_FOUND'; END IF;
    amounts[line] := amount;
    subtotal := subtotal + amount;
  END LOOP;
  UPDATE districts SET next_order_id = next_order_id + 1 WHERE warehouse_id = warehouse AND id = district
    RETURNING next_order_id - 1, tax_percent INTO new_order_id, district_tax;
  INSERT INTO orders VALUES (warehouse, district, new_order_id, customer, now(), suppliers, items, quantities, amounts);
  INSERT INTO new_orders VALUES (warehouse, district, new_order_id);
  SELECT subtotal * (100 - c.discount_percent) * (100 + w.tax_percent + district_tax) / 10000 INTO total_cents
    FROM warehouses w, customers c
    WHERE w.id = warehouse AND c.warehouse_id = warehouse AND c.district_id = district AND c.id = customer;
END $$;

CREATE FUNCTION accept_payment(
  warehouse int, district int, customer_warehouse int, customer_district int, customer int, amount bigint,
  OUT new_balance_cents bigint
) LANGUAGE plpgsql AS $$
DECLARE
  revenue_stripe int := district % current_setting('benchmark.stripes')::int;
BEGIN
  INSERT INTO history VALUES (warehouse, district, customer_warehouse, customer_district, customer, now(), amount);
  UPDATE customers
    SET balance_cents = balance_cents - amount, paid_cents = paid_cents + amount, payment_count = payment_count + 1
    WHERE warehouse_id = customer_warehouse AND district_id = customer_district AND id = customer
    RETURNING balance_cents INTO new_balance_cents;
  UPDATE district_revenues SET cents = cents + amount WHERE warehouse_id = warehouse AND district_id = district;
  UPDATE warehouse_revenues SET cents = cents + amount WHERE warehouse_id = warehouse AND stripe = revenue_stripe;
END $$;

CREATE VIEW district_audits AS
  SELECT d.next_order_id - 1 AS last_order_id, o.*, n.*, r.cents AS revenue_cents, h.history_cents
  FROM districts d
  JOIN district_revenues r ON (r.warehouse_id, r.district_id) = (d.warehouse_id, d.id)
  CROSS JOIN LATERAL (
    SELECT max(id) AS max_order_id, count(*) AS order_count, sum(cardinality(amounts_cents)) AS order_line_count
    FROM orders WHERE warehouse_id = d.warehouse_id AND district_id = d.id) o
  CROSS JOIN LATERAL (
    SELECT min(id) AS min_new_order_id, max(id) AS max_new_order_id, count(*) AS new_order_count
    FROM new_orders WHERE warehouse_id = d.warehouse_id AND district_id = d.id) n
  LEFT JOIN (SELECT warehouse_id, district_id, sum(cents) AS history_cents FROM history GROUP BY 1, 2) h
    ON (h.warehouse_id, h.district_id) = (d.warehouse_id, d.id)
  ORDER BY d.warehouse_id, d.id;
