"""Constructs that Termflow lacks fail with 0A000, their name and a hint; mistakes remain syntax errors."""

import psycopg
import pytest

from sql.comparison import fetch_outcome

SETUP = "CREATE TABLE e (k int PRIMARY KEY, ts timestamptz, doc jsonb); CREATE TABLE r (k int, ts timestamptz)"
MINUTE = "INTERVAL '1 minute'"
# A statement, the construct in its message, and a part of its hint.
REFUSALS = [
    (f"SELECT * FROM TUMBLE(e, ts, {MINUTE})", "TUMBLE", "date_bin"),
    (f"SELECT count(*) FROM e GROUP BY TUMBLE(ts, {MINUTE})", "TUMBLE", "date_bin"),
    (f"SELECT * FROM TABLE(TUMBLE(TABLE e, DESCRIPTOR(ts), {MINUTE}))", "TUMBLE", "date_bin"),
    (f"CREATE MATERIALIZED VIEW v AS SELECT * FROM HOP(e, ts, {MINUTE}, {MINUTE})", "HOP", "generate_series"),
    (f"SELECT * FROM TABLE(HOP(TABLE e, DESCRIPTOR(ts), {MINUTE}, {MINUTE}))", "HOP", "generate_series"),
    (f"SELECT * FROM TABLE(SESSION(TABLE e PARTITION BY k, DESCRIPTOR(ts), {MINUTE}))", "SESSION", "lag"),
    (f"CREATE TABLE t (ts timestamptz, WATERMARK FOR ts AS ts - {MINUTE})", "WATERMARK", "now()"),
    ("SELECT * FROM e x ASOF JOIN r ON x.k = r.k AND x.ts >= r.ts", "ASOF JOIN", "LATERAL"),
    ("SELECT * FROM e AS x ASOF LEFT JOIN r ON x.ts >= r.ts", "ASOF JOIN", "LATERAL"),
    ("SELECT * FROM e JOIN r FOR SYSTEM_TIME AS OF e.ts ON e.k = r.k", "FOR SYSTEM_TIME", "LATERAL"),
    ("SELECT * FROM e FOR SYSTEM_TIME AS OF now()", "FOR SYSTEM_TIME", "LATERAL"),
    ("CREATE MATERIALIZED VIEW v AS SELECT k FROM e GROUP BY 1 EMIT ON WINDOW CLOSE", "EMIT", "now()"),
    ("SELECT * FROM e EMIT CHANGES", "EMIT", "now()"),
    ("SELECT * FROM e MATCH_RECOGNIZE (PARTITION BY k PATTERN (a))", "MATCH_RECOGNIZE", "lag"),
    ("SELECT * FROM e QUALIFY row_number() OVER () = 1", "QUALIFY", "subquery"),
    ("SELECT lag(k) IGNORE NULLS OVER () FROM e", "IGNORE NULLS", ""),
    ("SELECT TRY_CAST(e.k AS int) FROM e", "TRY_CAST", "pg_input_is_valid"),
    ("SELECT * FROM ROWS FROM (generate_series(4, 5), unnest(ARRAY['p']))", "ROWS FROM", "unnest"),
    ("SELECT * FROM e, jsonb_to_recordset(doc) AS line (skus text[])", "column definition list", ""),
    ("SELECT * FROM json_to_record('{}') AS (sku text)", "column definition list", ""),
    ("SELECT to_jsonb(r) FROM e LEFT JOIN (TABLE e) r ON false", "outer join", ""),
    ("SELECT jsonb_agg(DISTINCT e) FROM e", "whole-row reference", ""),
    ("SELECT INTERVAL '7.26' SECOND(1)", "interval precision", ""),
    ("WITH RECURSIVE c AS (SELECT 1 AS n) SEARCH DEPTH FIRST BY n SET o TABLE c", "SEARCH", ""),
    ("WITH RECURSIVE c AS (SELECT 1 AS n) CYCLE n SET seen USING path TABLE c", "CYCLE", ""),
    ("CREATE TABLE p PARTITION OF e DEFAULT", "PARTITION OF", ""),
    ("DELETE FROM e WHERE CURRENT OF c", "CURRENT OF", "primary key"),
    ("SELECT * FROM e FOR SHARE", "locking clause", ""),
]


def test_refusal_names_the_construct_and_its_replacement(connection):
    connection.execute(SETUP)
    failures = []
    for statement, construct, hint in REFUSALS:
        with pytest.raises(psycopg.Error) as raised:
            connection.execute(statement.encode())
        error = raised.value.diag
        if (
            error.sqlstate != "0A000"
            or construct not in error.message_primary
            or hint not in (error.message_hint or "")
        ):
            failures.append(f"{statement}: {raised.value}")
    assert "\n".join(failures) == ""


def test_the_same_words_elsewhere_match_postgres(connection, postgres):
    for server in (connection, postgres):
        server.execute(SETUP)
    for statement in (
        "SELECT asof.k AS watermark FROM e asof JOIN r qualify USING (k)",
        "SELECT * FROM e asof JOIN r USING k",
        "SELECT 'watermark for' 'x'",
        "SELECT * FROM (SELECT 1) x (a b)",
        "SELECT * FROM e qualify WHERE",
        "SELECT * FROM e FOR nothing",
        "ALTER TABLE IF EXISTS ONLY e ADD COLUMN share int",
        "CREATE FUNCTION hop(n int) RETURNS int RETURN n + 1",
        "SELECT hop(1)",
    ):
        assert fetch_outcome(connection, statement) == fetch_outcome(postgres, statement), statement
