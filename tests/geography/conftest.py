import psycopg
import pytest


@pytest.fixture
def postgis(postgres: psycopg.Connection) -> psycopg.Connection:
    postgres.execute("CREATE EXTENSION postgis")
    return postgres
