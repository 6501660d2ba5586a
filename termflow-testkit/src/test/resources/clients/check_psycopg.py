"""Uses a cluster through psycopg with its defaults, so every statement is in a transaction block."""
import datetime
import decimal
import uuid

import psycopg


def expect_error(sql_state, action):
    try:
        action()
    except psycopg.Error as error:
        assert error.sqlstate == sql_state, f"expected {sql_state}, got {error.sqlstate}: {error}"
    else:
        raise AssertionError(f"expected SQLSTATE {sql_state}")


def fetch_values(sql, *parameters):
    values = [row[0] for row in connection.execute(sql, parameters)]
    connection.commit()
    return values


with psycopg.connect() as connection:
    connection.execute(
        "CREATE TABLE py_items (id integer PRIMARY KEY, name text, price numeric(9,2), token uuid,"
        " created timestamptz(0))"
    )
    connection.commit()
    connection.execute("CREATE MATERIALIZED VIEW py_total AS SELECT sum(price) FROM py_items")
    connection.commit()
    created = datetime.datetime(2027, 1, 2, 3, 4, 5, 600_000, datetime.timezone.utc)
    connection.cursor().executemany(
        "INSERT INTO py_items VALUES (%s, %s, %s, %s, %s)",
        [(key, f'a,"{key}', decimal.Decimal("1.50"), uuid.UUID(int=key), created) for key in range(10)],
    )
    connection.commit()
    assert fetch_values("SELECT DISTINCT created FROM py_items") == [created.replace(second=6, microsecond=0)]

    # Eight executions pass the threshold at which psycopg prepares a statement.
    for placeholder in ["%s", "%t", "%b"] * 8:
        for column, values, expected in [
            ("id", [1, 3, None, 70_000], [1, 3]),
            ("id", [], []),
            ("name", ['a,"2', "NULL"], [2]),
            ("token", [uuid.UUID(int=4)], [4]),
        ]:
            sql = f"SELECT id FROM py_items WHERE {column} = ANY({placeholder}) ORDER BY id"
            assert fetch_values(sql, values) == expected, sql
    assert fetch_values("SELECT id FROM py_items WHERE id <> ALL(%s)", [1, None]) == []
    assert fetch_values("SELECT * FROM unnest(%s::bigint[]) ORDER BY 1", [5, 4]) == [4, 5]
    assert fetch_values("SELECT * FROM unnest(%s::bigint[])", []) == []
    large_oid = psycopg.types.numeric.Oid(4_000_000_000)
    for placeholder in ["%t", "%b"]:
        assert fetch_values(f"SELECT {placeholder}::bigint", large_oid) == [large_oid]
        assert fetch_values(f"SELECT unnest({placeholder}::bigint[])", [large_oid]) == [large_oid]

    assert connection.execute("DELETE FROM py_items").rowcount == 10
    connection.rollback()
    connection.execute("DROP MATERIALIZED VIEW py_total")
    connection.rollback()
    assert connection.execute("DELETE FROM py_items WHERE id = ANY(%s)", [[0, 1, 99]]).rowcount == 2
    connection.commit()
    connection.execute("INSERT INTO py_items (id, price) VALUES (2, 10) ON CONFLICT (id) DO UPDATE SET price = excluded.price")
    connection.commit()
    with connection.cursor().copy("COPY py_items (id, price) FROM STDIN") as copy:
        copy.write_row((20, 100))
    connection.commit()
    connection.execute("FLUSH")
    assert fetch_values("TABLE py_total") == [decimal.Decimal("120.50")]

    expect_error("23505", lambda: connection.execute("UPDATE py_items SET id = 3 WHERE id = 2"))
    connection.rollback()
    connection.execute("UPDATE py_items SET price = 0")
    connection.execute("INSERT INTO py_items (id, price) VALUES (21, 1)")
    connection.execute("DELETE FROM py_items WHERE id = 3")
    assert connection.execute("SELECT id, price FROM py_items WHERE id IN (2, 3, 21) ORDER BY id").fetchall() == [(2, 0), (21, 1)]
    connection.rollback()
    connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    connection.execute("UPDATE py_items SET price = 0")
    expect_error("25001", lambda: connection.execute("TABLE py_items"))
    connection.commit()
    assert fetch_values("SELECT conkey FROM pg_constraint WHERE conrelid = %s::regclass", "py_items") == [[1]]
    assert fetch_values("SELECT count(*) FROM py_items WHERE price = 0") == [0]

    connection.execute("CREATE TABLE py_arrays (ids bigint[], names text[], prices numeric[], opens time, body json)")
    connection.commit()
    row = ([1, None], ['a"\\,', "NULL", "", "\n"], [decimal.Decimal("1.50")], datetime.time(8, 30, 0, 5), {"a": [1]})
    written_row = row[:-1] + (psycopg.types.json.Json(row[-1]),)
    for placeholder in ["%t", "%b"]:
        connection.execute(f"INSERT INTO py_arrays VALUES ({', '.join([placeholder] * 5)})", written_row)
    for copy_format in ["text", "csv", "binary"]:
        with connection.cursor().copy(f"COPY py_arrays TO STDOUT (FORMAT {copy_format})") as copy:
            data = b"".join(copy)
        with connection.cursor().copy(f"COPY py_arrays FROM STDIN (FORMAT {copy_format})") as copy:
            copy.write(data)
    for is_binary in [False, True]:
        assert connection.execute("TABLE py_arrays", binary=is_binary).fetchall() == [row] * 16
