"""The escapes of COPY precede those of bytea, as in PostgreSQL."""

import psycopg


def copy_field(connection, field):
    try:
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(field + b"\n")
    except psycopg.DataError as error:
        return error.sqlstate
    return sorted(connection.execute("TABLE t").fetchall())


def test_single_backslash_must_yield_valid_text(connection, postgres):
    for server in (connection, postgres):
        server.execute("CREATE TABLE t (content bytea)")
    for field in (rb"\xff", rb"\\xff", rb"\x00", rb"\377", rb"\\377", rb"\xc3\xa9", rb"a\xffb", b"\xff"):
        assert copy_field(connection, field) == copy_field(postgres, field), field
