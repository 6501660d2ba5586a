"""The fixtures of the tests of subscriptions."""

import contextlib
from collections.abc import Callable

import pytest

from subscriptions.clients import CopySubscriber, EventSubscriber, connect_http
from support.servers import LocalCluster


@pytest.fixture
def subscribe(cluster: LocalCluster, exit_stack: contextlib.ExitStack) -> Callable[..., CopySubscriber]:
    """Starts a subscription on the shared cluster."""

    def start_subscription(target: str, role: str = "termflow") -> CopySubscriber:
        return exit_stack.enter_context(contextlib.closing(CopySubscriber(cluster.connect_as(role), target)))

    return start_subscription


@pytest.fixture
def request_events(cluster: LocalCluster, exit_stack: contextlib.ExitStack) -> Callable[..., EventSubscriber]:
    """Requests server-sent events from the shared cluster."""

    def send_request(headers: dict[str, str] | None = None, **parameters: object) -> EventSubscriber:
        subscriber = EventSubscriber(connect_http(cluster), headers, **parameters)
        return exit_stack.enter_context(contextlib.closing(subscriber))

    return send_request
