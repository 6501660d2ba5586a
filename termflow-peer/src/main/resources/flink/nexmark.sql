-- The Nexmark queries whose text differs in Flink SQL. The format is described in QueryTemplates.

-- query: q5
WITH counts AS (
  SELECT window_start, window_end, auction_id, count(*) AS bid_count
  FROM HOP(TABLE bids, DESCRIPTOR(event_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND)
  GROUP BY window_start, window_end, auction_id)
SELECT c.window_start, c.auction_id, c.bid_count
FROM counts c JOIN (SELECT window_start, window_end, max(bid_count) AS max_count
                    FROM counts GROUP BY window_start, window_end) m
  ON m.window_start = c.window_start AND m.window_end = c.window_end AND c.bid_count = m.max_count

-- query: q7
SELECT auction_id, price, bidder_id, event_time
FROM (SELECT *, row_number() OVER (
        PARTITION BY window_start, window_end ORDER BY price DESC, event_time) AS row_index
      FROM TUMBLE(TABLE bids, DESCRIPTOR(event_time), INTERVAL '10' SECOND))
WHERE row_index = 1

-- query: q8
SELECT p.person_id, p.name, p.window_start
FROM (SELECT person_id, name, window_start, window_end
      FROM TUMBLE(TABLE persons, DESCRIPTOR(event_time), INTERVAL '10' SECOND)
      GROUP BY person_id, name, window_start, window_end) p
JOIN (SELECT seller_id, window_start, window_end
      FROM TUMBLE(TABLE auctions, DESCRIPTOR(event_time), INTERVAL '10' SECOND)
      GROUP BY seller_id, window_start, window_end) a
  ON a.seller_id = p.person_id AND a.window_start = p.window_start AND a.window_end = p.window_end

-- query: q11
SELECT bidder_id, count(*), window_start, window_end
FROM SESSION(TABLE bids PARTITION BY bidder_id, DESCRIPTOR(event_time), INTERVAL '10' SECOND)
GROUP BY bidder_id, window_start, window_end

-- query: q13
SELECT auction_id, bidder_id, price, event_time, get_label(CAST(mod(auction_id, 10000) AS INT))
FROM bids

-- query: q22
SELECT auction_id, bidder_id, price, channel,
  split_index(url, '/', 1) AS directory_1, split_index(url, '/', 2) AS directory_2, split_index(url, '/', 3) AS directory_3
FROM bids
