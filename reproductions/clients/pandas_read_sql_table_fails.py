# Expected failure: PROMISE-5
"""Exits 1 if pandas.read_sql_table, to_sql with if_exists='replace' or table reflection fails with the installed SQLAlchemy (2.1)."""
import sys
import pandas, sqlalchemy
from harness import *
from clients_support import *

def read_table():
    return pandas.read_sql_table("shipments", engine).values.tolist()

def read_query():
    return pandas.read_sql_query("SELECT * FROM shipments", engine).values.tolist()

def reflect_table():
    table = sqlalchemy.Table("shipments", sqlalchemy.MetaData(), autoload_with=engine)
    with engine.connect() as connection:
        return [list(row) for row in connection.execute(table.select())]

def replace_table():
    for _ in range(2):
        pandas.DataFrame({"id": [1], "city": ["Oslo"]}).to_sql("copied", engine, index=False, if_exists="replace")
    return pandas.read_sql_query("SELECT * FROM copied", engine).values.tolist()

with exit_on_setup_failure(), Cluster("pandas_table", 17430, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE shipments (id int PRIMARY KEY, city text)")
    cluster.run_sql("INSERT INTO shipments VALUES (1, 'Oslo')")
    engine = sqlalchemy.create_engine(f"postgresql+psycopg://termflow@127.0.0.1:{cluster.port}/termflow?sslmode=disable&gssencmode=disable")
    print(f"SQLAlchemy {sqlalchemy.__version__}, pandas {pandas.__version__}")
    failure_count = 0
    for operation in [read_query] if IS_CONTROL else [read_table, reflect_table, replace_table]:
        try:
            actual = operation()
        except Exception as error:
            actual = str(error.__cause__ or error)[:120]
        print(f"{operation.__name__}: expected=[[1, 'Oslo']] actual={actual}")
        failure_count += actual != [[1, "Oslo"]]
    engine.dispose()
sys.exit(failure_count > 0)
