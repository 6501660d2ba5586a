-- Almost one group per row.
CREATE MATERIALIZED VIEW session_lengths AS
SELECT view_count, count(*) AS session_count, max(total_ms) AS longest_ms
FROM (SELECT session_id, count(*) AS view_count, sum(duration_ms) AS total_ms FROM page_views GROUP BY session_id) s
GROUP BY view_count;

-- One tenant has 80% of the rows: as a group, a DISTINCT group, a ranking partition and a join key.
CREATE MATERIALIZED VIEW tenant_totals AS
SELECT tenant, count(*) AS view_count, min(url) AS first_url, stddev_pop(duration_ms::double precision) AS duration_deviation
FROM page_views GROUP BY tenant;

CREATE MATERIALIZED VIEW tenant_users AS
SELECT tenant, count(DISTINCT user_name) AS user_count FROM page_views GROUP BY tenant;

CREATE MATERIALIZED VIEW top_urls AS
SELECT tenant, url, view_count
FROM (SELECT *, row_number() OVER (PARTITION BY tenant ORDER BY view_count DESC, url) AS position
      FROM (SELECT tenant, url, count(*) AS view_count FROM page_views GROUP BY tenant, url) c) r
WHERE position <= 5;

CREATE MATERIALIZED VIEW plan_traffic AS
SELECT t.plan, v.country, count(*) AS view_count
FROM page_views v JOIN tenants t ON t.tenant = v.tenant GROUP BY t.plan, v.country;

CREATE MATERIALIZED VIEW median_amount AS
SELECT tenant, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median_amount
FROM purchases GROUP BY tenant;

-- Joins of two streams on text.
CREATE MATERIALIZED VIEW country_revenue AS
SELECT v.country, count(*) AS view_count, sum(p.amount) AS revenue
FROM purchases p JOIN page_views v ON v.session_id = p.session_id GROUP BY v.country;

CREATE MATERIALIZED VIEW users_without_purchase AS
SELECT count(*) AS user_count
FROM (SELECT user_name FROM page_views EXCEPT SELECT user_name FROM purchases) u;

CREATE MATERIALIZED VIEW category_revenue AS
SELECT c.category, p.tenant, count(*) AS purchase_count, sum(p.amount) AS revenue
FROM purchases p LEFT JOIN products c ON c.product = p.product GROUP BY ROLLUP (c.category, p.tenant);

CREATE MATERIALIZED VIEW url_sections AS
SELECT upper(split_part(url, '/', 2)) AS section, count(*) FILTER (WHERE url LIKE '%7') AS match_count
FROM page_views GROUP BY 1;

CREATE MATERIALIZED VIEW slowest_views AS
SELECT session_id, url, duration_ms FROM page_views ORDER BY duration_ms DESC, session_id, url LIMIT 100;

-- A large result.
CREATE MATERIALIZED VIEW user_spending AS
SELECT user_name, count(*) AS purchase_count, sum(amount) AS total_amount FROM purchases GROUP BY user_name;
