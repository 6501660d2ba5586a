CREATE TABLE tenants (tenant text PRIMARY KEY, plan text NOT NULL);
CREATE TABLE products (product text PRIMARY KEY, category text NOT NULL);
CREATE TABLE page_views (tenant text NOT NULL, session_id text NOT NULL, user_name text NOT NULL, url text NOT NULL, country text, duration_ms integer NOT NULL, event_time timestamptz NOT NULL);
CREATE TABLE purchases (tenant text NOT NULL, session_id text NOT NULL, user_name text NOT NULL, product text NOT NULL, amount numeric(9,2) NOT NULL, event_time timestamptz NOT NULL);
