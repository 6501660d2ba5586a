"""Implements the markers open_bug and on_request."""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--on-request", action="store_true", help="also run the tests with the marker on_request")
    parser.addoption("--control", action="store_true", help="run the scripts of reproductions/ without their trigger")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    for item in items:
        if (marker := item.get_closest_marker("open_bug")) and not config.getoption("--control"):
            reason = "open bug " + ", ".join(marker.args)
            if marker.kwargs.get("is_intermittent"):  # A node that exits can also fail a step of the setup.
                item.add_marker(pytest.mark.xfail(reason=reason, strict=False))
            else:
                item.add_marker(pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True))
        if (marker := item.get_closest_marker("on_request")) and not config.getoption("--on-request"):
            item.add_marker(pytest.mark.skip(reason=f"needs --on-request: {marker.args[0]}"))
