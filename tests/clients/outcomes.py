"""Compares the command tags, rows and errors of two servers."""

from collections.abc import Iterable

import psycopg


def fetch_results(connection: psycopg.Connection, query: str) -> list[tuple[str | None, list[str]]] | str | None:
    """Returns the tag and the sorted rows of each statement of the query, or the SQLSTATE of its error."""
    try:
        cursor = connection.execute(query.encode(), prepare=False)
    except psycopg.DatabaseError as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    return [
        (result.statusmessage, sorted(map(repr, result.fetchall())) if result.description else [])
        for result in cursor.results()
    ]


def find_differences(connection: psycopg.Connection, postgres: psycopg.Connection, queries: Iterable[str]) -> str:
    """Runs each query on both servers, and returns a line for each one with different results."""
    outcomes = [(query, fetch_results(connection, query), fetch_results(postgres, query)) for query in queries]
    return "\n".join(f"{query}: {actual} != {expected}" for query, actual, expected in outcomes if actual != expected)
