"""The fixtures of the tests of schemas and privileges."""

import contextlib
from collections.abc import Callable

import psycopg
import pytest

from support.servers import LocalCluster


@pytest.fixture
def connect_as(cluster: LocalCluster, exit_stack: contextlib.ExitStack) -> Callable[..., psycopg.Connection]:
    """Opens an autocommit connection of a role to the shared cluster."""

    def connect_role(role: str, options: str = "") -> psycopg.Connection:
        return exit_stack.enter_context(contextlib.closing(cluster.connect_as(role, options)))

    return connect_role
