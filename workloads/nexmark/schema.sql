CREATE TABLE labels (label_id integer PRIMARY KEY, label text NOT NULL);
CREATE TABLE persons (person_id bigint NOT NULL, name text NOT NULL, city text NOT NULL, state text NOT NULL, event_time timestamptz NOT NULL);
CREATE TABLE auctions (auction_id bigint NOT NULL, item_name text NOT NULL, initial_bid bigint NOT NULL, seller_id bigint NOT NULL, category integer NOT NULL, end_time timestamptz NOT NULL, event_time timestamptz NOT NULL);
CREATE TABLE bids (auction_id bigint NOT NULL, bidder_id bigint NOT NULL, price bigint NOT NULL, channel text NOT NULL, url text NOT NULL, event_time timestamptz NOT NULL);
