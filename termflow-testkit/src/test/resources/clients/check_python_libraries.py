"""Uses a cluster through SQLAlchemy, pandas, asyncpg and ADBC with their default settings."""
import asyncio
import datetime
import decimal
import os
import uuid

import adbc_driver_postgresql.dbapi
import asyncpg
import pandas
import pyarrow
import sqlalchemy
from sqlalchemy import text
from sqlalchemy.dialects.postgresql import insert

LOCATION = f"termflow@{os.environ['PGHOST']}:{os.environ['PGPORT']}/termflow"
engine = sqlalchemy.create_engine(f"postgresql+psycopg://{LOCATION}")


def fetch_rows(sql):
    with engine.connect() as connection:
        return sorted(tuple(row) for row in connection.execute(text(sql)))


def expect_error(sql_state, *statements):
    try:
        with engine.begin() as connection:
            for statement in statements:
                connection.execute(text(statement))
    except sqlalchemy.exc.DBAPIError as error:
        assert error.orig.sqlstate == sql_state, error
    else:
        raise AssertionError(f"expected SQLSTATE {sql_state}")


def check_sqlalchemy():
    metadata = sqlalchemy.MetaData()
    for name in ["stock", "stock_archive"]:
        sqlalchemy.Table(
            name,
            metadata,
            sqlalchemy.Column("site", sqlalchemy.String(8), primary_key=True),
            sqlalchemy.Column("item", sqlalchemy.Integer, primary_key=True),
            sqlalchemy.Column("amount", sqlalchemy.Numeric(9, 2), nullable=False),
        )
    metadata.drop_all(engine)
    metadata.create_all(engine)
    stock = sqlalchemy.Table("stock", sqlalchemy.MetaData(), autoload_with=engine)
    assert [str(column.type) for column in stock.c] == ["VARCHAR(8)", "INTEGER", "NUMERIC(9, 2)"]
    assert stock.primary_key.columns.keys() == ["site", "item"]

    upsert = insert(stock)
    upsert = upsert.on_conflict_do_update(
        index_elements=["site", "item"], set_={"amount": stock.c.amount + upsert.excluded.amount}
    )
    with engine.begin() as connection:
        connection.execute(upsert, [{"site": "a", "item": index % 3, "amount": 1} for index in range(3000)])
        with connection.begin_nested() as savepoint:
            assert connection.execute(stock.delete()).rowcount == 3
            savepoint.rollback()
        try:
            with connection.begin_nested():
                connection.execute(stock.update().values(item=0))
        except sqlalchemy.exc.IntegrityError:
            connection.execute(stock.insert().values(site="b", item=1, amount=5))
        assert connection.execute(stock.update().where(stock.c.item == 1).values(amount=7)).rowcount == 2
        assert connection.execute(stock.delete().where(stock.c.item == 2)).rowcount == 1
        assert fetch_rows("TABLE stock") == []
    expected = [("a", 0, 1000), ("a", 1, 7), ("b", 1, 7)]
    assert fetch_rows("TABLE stock") == expected

    expect_error("23505", "DROP TABLE stock", "CREATE TABLE stock (id int PRIMARY KEY)", "INSERT INTO stock VALUES (1), (1)")
    expect_error("23505", "DELETE FROM stock WHERE item = 0", "INSERT INTO stock VALUES ('a', 1, 0)")
    expect_error("25001", "DROP TABLE stock_archive", "DELETE FROM stock")
    expect_error("3B001", "ROLLBACK TO missing")
    assert fetch_rows("TABLE stock") == expected
    names = sqlalchemy.inspect(engine).get_table_names()
    assert sorted(name for name in names if name.startswith("stock")) == ["stock", "stock_archive"]


def check_pandas():
    frame = pandas.DataFrame(
        {"name": ["a", None], "speed": [1.5, 2.0], "seen": pandas.to_datetime(["2027-01-02", "2027-01-03"], utc=True)}
    )
    for mode in ["replace", "replace", "append"]:
        frame.to_sql("frame", engine, if_exists=mode)
    actual = pandas.read_sql_table("frame", engine, index_col="index")
    assert len(actual) == 4
    pandas.testing.assert_frame_equal(actual.drop_duplicates().sort_index().reset_index(drop=True), frame)
    with engine.begin() as connection:
        connection.execute(text("CREATE MATERIALIZED VIEW frame_total AS SELECT sum(speed) FROM frame"))
    assert pandas.read_sql_table("frame_total", engine)["sum"].tolist() == [7.0]
    with engine.begin() as connection:
        connection.execute(text("DROP TABLE frame CASCADE"))


async def check_asyncpg():
    async with asyncpg.create_pool(min_size=1, max_size=2) as pool:
        assert await pool.fetchval("SELECT count(*) FROM stock WHERE item = ANY($1)", [1, 5]) == 2
        for type_name, value in [
            ("bigint", 1 << 40),
            ("varchar", "a"),
            ("uuid", uuid.UUID(int=1)),
            ("numeric", decimal.Decimal("1.5")),
            ("date", datetime.date(2027, 1, 2)),
            ("bytea", b"\x00\xff"),
        ]:
            assert await pool.fetchval(f"SELECT * FROM unnest($1::{type_name}[])", [value]) == value
        async with pool.acquire() as connection, connection.transaction():
            await connection.executemany("UPDATE stock SET amount = amount + $1 WHERE site = 'b'", [(1,), (2,)])
        assert await pool.fetchval("SELECT amount FROM stock WHERE site = 'b'") == 10


def check_adbc():
    table = pyarrow.table(
        {"id": [1, 2], "name": ["a", None], "speed": [1.5, 2.0], "raw": [b"\x00", b""], "day": [datetime.date(2027, 1, 2)] * 2}
    )
    with adbc_driver_postgresql.dbapi.connect(f"postgresql://{LOCATION}") as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("arrow_rows", table, mode="replace")
        connection.commit()
        cursor.execute("SELECT * FROM arrow_rows ORDER BY id")
        assert cursor.fetch_arrow_table().equals(table)


check_sqlalchemy()
check_pandas()
asyncio.run(check_asyncpg())
check_adbc()
