-- The state has about 100 bytes per account, and the result is small.
CREATE MATERIALIZED VIEW branch_totals WITH (parallelism = 2) AS
SELECT account % 100 AS branch, count(*) AS account_count, sum(posting_count) AS posting_count, sum(debit_count) AS debit_count,
       sum(balance) AS balance, sum(smallest) AS smallest_sum, sum(largest) AS largest_sum, sum(largest_fee) AS fee_sum
FROM (SELECT account, count(*) AS posting_count, count(*) FILTER (WHERE share < 0) AS debit_count, sum(share) AS balance,
             min(share) AS smallest, max(share) AS largest, max(abs(share) % 997) AS largest_fee
      FROM (SELECT account, (account * account % 1000003 + amount) % 1000003 - 500000 AS share
            FROM postings, generate_series(first_account, last_account) AS accounts (account)) shares
      GROUP BY account) balances
GROUP BY account % 100;
