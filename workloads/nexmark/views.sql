-- Every bid.
CREATE MATERIALIZED VIEW q0 AS
SELECT auction_id, bidder_id, price, url, event_time FROM bids;

-- Prices in another currency.
CREATE MATERIALIZED VIEW q1 AS
SELECT auction_id, bidder_id, 0.908 * price AS price, url, event_time FROM bids;

-- The bids of some auctions.
CREATE MATERIALIZED VIEW q2 AS
SELECT auction_id, price FROM bids WHERE mod(auction_id, 123) = 0;

-- The sellers of one category in three states.
CREATE MATERIALIZED VIEW q3 AS
SELECT p.name, p.city, p.state, a.auction_id
FROM auctions a JOIN persons p ON p.person_id = a.seller_id
WHERE a.category = 10 AND p.state IN ('OR', 'ID', 'CA');

-- The average winning price of each category.
CREATE MATERIALIZED VIEW q4 AS
SELECT category, avg(final_price) AS average_price
FROM (SELECT a.auction_id, a.category, max(b.price) AS final_price
      FROM auctions a JOIN bids b ON b.auction_id = a.auction_id AND b.event_time BETWEEN a.event_time AND a.end_time
      GROUP BY a.auction_id, a.category) winners
GROUP BY category;

-- The auctions with the most bids in each window of 10 s; a window starts every 2 s.
CREATE MATERIALIZED VIEW q5 AS
WITH counts AS (
  SELECT window_start, auction_id, count(*) AS bid_count
  FROM bids, generate_series(
    date_bin(INTERVAL '2 seconds', event_time, TIMESTAMPTZ '2000-01-01 00:00:00+00') - INTERVAL '8 seconds',
    date_bin(INTERVAL '2 seconds', event_time, TIMESTAMPTZ '2000-01-01 00:00:00+00'),
    INTERVAL '2 seconds') AS w(window_start)
  GROUP BY window_start, auction_id)
SELECT c.window_start, c.auction_id, c.bid_count
FROM counts c JOIN (SELECT window_start, max(bid_count) AS max_count FROM counts GROUP BY window_start) m
  ON m.window_start = c.window_start AND c.bid_count = m.max_count;

-- The average winning price of each seller's last 10 auctions.
CREATE MATERIALIZED VIEW q6 AS
SELECT seller_id, avg(final_price) AS average_price
FROM (SELECT seller_id, final_price, row_number() OVER (PARTITION BY seller_id ORDER BY auction_id DESC) AS row_index
      FROM (SELECT a.auction_id, a.seller_id, max(b.price) AS final_price
            FROM auctions a JOIN bids b ON b.auction_id = a.auction_id AND b.event_time BETWEEN a.event_time AND a.end_time
            GROUP BY a.auction_id, a.seller_id) winners) ranked
WHERE row_index <= 10 GROUP BY seller_id;

-- The highest bid of each window of 10 s.
CREATE MATERIALIZED VIEW q7 AS
SELECT auction_id, price, bidder_id, event_time
FROM (SELECT *, row_number() OVER (
        PARTITION BY date_bin(INTERVAL '10 seconds', event_time, TIMESTAMPTZ '2000-01-01 00:00:00+00')
        ORDER BY price DESC, event_time) AS row_index
      FROM bids) ranked
WHERE row_index = 1;

-- The persons who joined and opened an auction in the same window of 10 s.
CREATE MATERIALIZED VIEW q8 AS
SELECT p.person_id, p.name, p.window_start
FROM (SELECT DISTINCT person_id, name, date_bin(INTERVAL '10 seconds', event_time, TIMESTAMPTZ '2000-01-01 00:00:00+00') AS window_start FROM persons) p
JOIN (SELECT DISTINCT seller_id, date_bin(INTERVAL '10 seconds', event_time, TIMESTAMPTZ '2000-01-01 00:00:00+00') AS window_start FROM auctions) a
  ON a.seller_id = p.person_id AND a.window_start = p.window_start;

-- The winning bid of each auction.
CREATE MATERIALIZED VIEW q9 AS
SELECT auction_id, item_name, seller_id, bidder_id, price, bid_time
FROM (SELECT a.auction_id, a.item_name, a.seller_id, b.bidder_id, b.price, b.event_time AS bid_time,
        row_number() OVER (PARTITION BY a.auction_id ORDER BY b.price DESC, b.event_time) AS row_index
      FROM auctions a JOIN bids b ON b.auction_id = a.auction_id AND b.event_time BETWEEN a.event_time AND a.end_time) ranked
WHERE row_index = 1;

-- The bids of each bidder's sessions, which end after a gap of 10 s.
CREATE MATERIALIZED VIEW q11 AS
SELECT bidder_id, count(*) AS bid_count, min(event_time) AS start_time, max(event_time) AS end_time
FROM (SELECT *, count(*) FILTER (WHERE is_start) OVER (PARTITION BY bidder_id ORDER BY event_time) AS session_number
      FROM (SELECT bidder_id, event_time, coalesce(
              event_time - lag(event_time) OVER (PARTITION BY bidder_id ORDER BY event_time) > INTERVAL '10 seconds',
              true) AS is_start
            FROM bids) marked) numbered
GROUP BY bidder_id, session_number;

-- Every bid with a label from reference data.
CREATE MATERIALIZED VIEW q13 AS
SELECT b.auction_id, b.bidder_id, b.price, b.event_time, l.label
FROM bids b JOIN labels l ON l.label_id = mod(b.auction_id, 10000);

-- A filter and computed columns.
CREATE MATERIALIZED VIEW q14 AS
SELECT auction_id, bidder_id, 0.908 * price AS price,
  CASE WHEN extract(HOUR FROM event_time) BETWEEN 8 AND 18 THEN 'day' ELSE 'night' END AS day_part,
  char_length(url) - char_length(replace(url, 'c', '')) AS letter_count
FROM bids WHERE 0.908 * price > 1000000 AND 0.908 * price < 50000000;

-- Distinct bidders and auctions by day and price range.
CREATE MATERIALIZED VIEW q15 AS
SELECT CAST(event_time AS date) AS bid_date,
  count(*) AS bid_count,
  count(*) FILTER (WHERE price < 10000) AS low_bid_count,
  count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bid_count,
  count(*) FILTER (WHERE price >= 1000000) AS high_bid_count,
  count(DISTINCT bidder_id) AS bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE price < 10000) AS low_bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE price >= 1000000) AS high_bidder_count,
  count(DISTINCT auction_id) AS auction_count,
  count(DISTINCT auction_id) FILTER (WHERE price < 10000) AS low_auction_count,
  count(DISTINCT auction_id) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_auction_count,
  count(DISTINCT auction_id) FILTER (WHERE price >= 1000000) AS high_auction_count
FROM bids GROUP BY CAST(event_time AS date);

-- The same by channel.
CREATE MATERIALIZED VIEW q16 AS
SELECT channel, CAST(event_time AS date) AS bid_date,
  count(*) AS bid_count,
  count(*) FILTER (WHERE price < 10000) AS low_bid_count,
  count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bid_count,
  count(*) FILTER (WHERE price >= 1000000) AS high_bid_count,
  count(DISTINCT bidder_id) AS bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE price < 10000) AS low_bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bidder_count,
  count(DISTINCT bidder_id) FILTER (WHERE price >= 1000000) AS high_bidder_count,
  count(DISTINCT auction_id) AS auction_count,
  count(DISTINCT auction_id) FILTER (WHERE price < 10000) AS low_auction_count,
  count(DISTINCT auction_id) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_auction_count,
  count(DISTINCT auction_id) FILTER (WHERE price >= 1000000) AS high_auction_count
FROM bids GROUP BY channel, CAST(event_time AS date);

-- Statistics of each auction by day.
CREATE MATERIALIZED VIEW q17 AS
SELECT auction_id, CAST(event_time AS date) AS bid_date,
  count(*) AS bid_count,
  count(*) FILTER (WHERE price < 10000) AS low_bid_count,
  count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS middle_bid_count,
  count(*) FILTER (WHERE price >= 1000000) AS high_bid_count,
  min(price) AS min_price, max(price) AS max_price, avg(price) AS average_price, sum(price) AS total_price
FROM bids GROUP BY auction_id, CAST(event_time AS date);

-- The last bid of each bidder in each auction.
CREATE MATERIALIZED VIEW q18 AS
SELECT auction_id, bidder_id, price, channel, url, event_time
FROM (SELECT *, row_number() OVER (PARTITION BY bidder_id, auction_id ORDER BY event_time DESC) AS row_index
      FROM bids) ranked
WHERE row_index = 1;

-- The 10 highest bids of each auction.
CREATE MATERIALIZED VIEW q19 AS
SELECT auction_id, bidder_id, price, channel, url, event_time
FROM (SELECT *, row_number() OVER (PARTITION BY auction_id ORDER BY price DESC, event_time) AS row_index
      FROM bids) ranked
WHERE row_index <= 10;

-- The bids of one category, with their auction.
CREATE MATERIALIZED VIEW q20 AS
SELECT b.auction_id, b.bidder_id, b.price, b.channel, b.url, a.item_name, a.seller_id, a.end_time
FROM bids b JOIN auctions a ON a.auction_id = b.auction_id WHERE a.category = 10;

-- The channel's id, from its name or from the URL.
CREATE MATERIALIZED VIEW q21 AS
SELECT auction_id, bidder_id, price, channel,
  CASE lower(channel) WHEN 'web' THEN '0' WHEN 'mobile' THEN '1' WHEN 'partner' THEN '2' WHEN 'email' THEN '3'
    ELSE regexp_replace(url, '^.*channel_id=', '') END AS channel_id
FROM bids;

-- The directories of the URL.
CREATE MATERIALIZED VIEW q22 AS
SELECT auction_id, bidder_id, price, channel,
  split_part(url, '/', 2) AS directory_1, split_part(url, '/', 3) AS directory_2, split_part(url, '/', 4) AS directory_3
FROM bids;
