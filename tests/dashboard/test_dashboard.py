"""An operator uses the dashboard of a cluster with credentials in Chromium."""

import contextlib
import json
import os
import signal
import subprocess
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg

from harness import wait_until
from subscriptions.clients import get_http_port
from support.servers import LocalCluster

DRIVER_URL = "http://127.0.0.1:9515"
VIEW_NAME = 'Ratios "<b>" of 1/x'
QUOTED_NAME = '"Ratios ""<b>"" of 1/x"'


def call_driver(path: str, body: dict[str, Any]) -> Any:
    request = urllib.request.Request(DRIVER_URL + path, json.dumps(body).encode(), {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=120) as response:
        return json.load(response)["value"]


class Page:
    """A WebDriver session."""

    def __init__(self) -> None:
        options = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking"]
        capabilities = {"acceptInsecureCerts": True, "goog:chromeOptions": {"args": options}}
        self.path = "/session/" + call_driver("/session", {"capabilities": {"alwaysMatch": capabilities}})["sessionId"]

    def open_url(self, url: str) -> None:
        call_driver(self.path + "/url", {"url": url})

    def run_script(self, script: str, *arguments: str) -> Any:
        return call_driver(self.path + "/execute/sync", {"script": script, "args": arguments})

    def get_text(self, selector: str) -> str:
        script = "const n = document.querySelector(arguments[0]); return n?.checkVisibility() ? n.innerText : ''"
        return str(self.run_script(script, selector))

    def wait_for_text(self, selector: str, expected: str) -> None:
        assert wait_until(lambda: expected in self.get_text(selector), 60), self.get_text("body")

    def click_element(self, selector: str) -> None:
        self.run_script("document.querySelector(arguments[0]).click()", selector)


@contextlib.contextmanager
def start_browser() -> Iterator[Page]:
    # Chromium creates a socket in TMPDIR, whose path must be short.
    environment = dict(os.environ, TMPDIR="/tmp")
    command = ["chromedriver", "--port=9515"]
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, start_new_session=True) as driver:
        try:
            assert driver.stdout and any(b"started successfully" in line for line in driver.stdout)
            yield Page()
        finally:
            os.killpg(driver.pid, signal.SIGKILL)


def test_operator_repairs_a_view_and_reads_its_rows(start_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    credentials = tmp_path / "credentials"
    subprocess.run(["bin/termflow", "credentials", "create", credentials, "--sql-hosts", "127.0.0.1"], check=True)
    password = (credentials / "administrator.password").read_text().strip()
    cluster = start_cluster(workers=1, arguments=("--credentials", credentials), environment={"PGPASSWORD": password})
    address = f"host=127.0.0.1 port={cluster.port} user=termflow sslmode=require"
    with psycopg.connect(address, password=password, autocommit=True) as connection, start_browser() as page:
        connection.execute("CREATE ROLE operator LOGIN PASSWORD 'operator-secret' IN ROLE pg_read_all_data")
        connection.execute("CREATE ROLE carrier LOGIN PASSWORD 'carrier-secret'")
        connection.execute("CREATE TABLE rates (id bigint, divisor int, note text)")
        connection.execute(
            f"CREATE MATERIALIZED VIEW {QUOTED_NAME} WITH (freshness = '1 minute')"
            " AS SELECT id, 100 / divisor AS ratio, note FROM rates"
        )
        connection.execute("CREATE MATERIALIZED VIEW large AS SELECT id, note FROM rates WHERE divisor = 1")
        connection.execute("INSERT INTO rates VALUES (9007199254740993, 4, '<img src=x>'), (2, 0, NULL), (3, 0, NULL)")
        connection.execute("FLUSH")
        host = f"127.0.0.1:{get_http_port(cluster)}"

        page.open_url(f"https://operator:operator-secret@{host}/")
        page.wait_for_text("#view-rows tr", f"{VIEW_NAME}\tSUSPENDED")
        page.click_element("#view-rows a")
        page.wait_for_text("#detail-relations", "Reads rates")
        page.wait_for_text("#detail-status", " of 60.0 s")
        page.wait_for_text("#detail-advice pre", "on_error")
        connection.execute(page.get_text("#detail-advice pre").encode())
        page.wait_for_text("#view-rows", "skips 2 failing rows")
        page.wait_for_text("#detail-advice pre", "failed_rows")
        assert sum(row[2] for row in connection.execute(page.get_text("#detail-advice pre").encode())) == 2
        connection.execute("FLUSH")
        page.click_element("#load-sample")
        page.wait_for_text("#sample-rows", "id\tratio\tnote\n9007199254740993\t25\t<img src=x>")

        connection.execute(
            """INSERT INTO rates SELECT n, 1, ',{"weight":' || repeat('x', 200) FROM generate_series(1, 50000) n"""
        )
        connection.execute("FLUSH")
        page.run_script("location.hash = 'view=large'")
        page.wait_for_text("#detail-name", "large")
        page.wait_for_text("#sample", "Show rows")
        assert page.get_text("#sample-rows") == ""
        page.click_element("#load-sample")
        page.wait_for_text("#sample-status", "10 rows")
        sessions = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'dashboard'"
        assert wait_until(lambda: connection.execute(sessions).fetchone() == (0,), 60)

        connection.execute("CREATE MATERIALIZED VIEW equal_rows AS SELECT note FROM rates WHERE divisor = 0")
        page.wait_for_text("#view-rows", "equal_rows")
        page.run_script("location.hash = 'view=equal_rows'")
        page.wait_for_text("#detail-name", "equal_rows")
        page.wait_for_text("#sample", "Show rows")
        page.click_element("#load-sample")
        page.wait_for_text("#sample-status", "in no order")
        assert page.get_text("#sample-rows").split() == ["note", "NULL", "NULL"]

        other_page = Page()
        other_page.open_url(f"https://carrier:carrier-secret@{host}/")
        other_page.wait_for_text("body", "the dashboard needs a member of pg_read_all_data")
