-- Builds, indexes, updates and queries a table of @rows rows of about 1 KiB.
PRAGMA temp_store = MEMORY;
CREATE TABLE orders (id INTEGER PRIMARY KEY, customer INTEGER, amount INTEGER, note TEXT);
INSERT INTO orders
  SELECT value, value * 7919 % (@rows / 10), value * 104729 % 1000, printf('%.*c%d', 950, 'x', value)
  FROM generate_series(1, @rows);
CREATE INDEX by_customer ON orders (customer);
UPDATE orders SET amount = amount + 1, note = replace(note, 'xx', 'yz') WHERE customer % 4 = 0;
DELETE FROM orders WHERE amount < 100;
SELECT customer, count(*), sum(amount) FROM orders WHERE customer < @rows / 100 GROUP BY customer;
PRAGMA quick_check;
SELECT hex(sha3_query('SELECT * FROM orders'));
