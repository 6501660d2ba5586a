"""Chromium's EventSource follows a view from another origin, also through the loss of the frontend."""

import contextlib
import http.server
import json
import os
import signal
import subprocess
import threading
import urllib.parse
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import wait_until
from subscriptions.clients import flush_view, get_http_port
from support.servers import LocalCluster

Report = dict[str, Any]


@contextlib.contextmanager
def serve_page(reports: list[Report]) -> Iterator[int]:
    """Serves screen.html on the port that it yields, and appends what the page posts to reports."""

    class PageHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("Content-Type", "text/html")
            self.end_headers()
            self.wfile.write(Path(__file__).with_name("screen.html").read_bytes())

        def do_POST(self) -> None:
            reports.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), PageHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


@contextlib.contextmanager
def open_page(url: str, profile_directory: Path) -> Iterator[None]:
    options = ["--headless", "--no-sandbox", "--disable-gpu", "--no-first-run", "--disable-background-networking"]
    options += ["--disable-component-update", "--remote-debugging-port=0", f"--user-data-dir={profile_directory}"]
    # Chromium creates a socket in TMPDIR, whose path must be short.
    environment = dict(os.environ, TMPDIR="/tmp")
    with subprocess.Popen(["chromium", *options, url], env=environment, start_new_session=True) as browser:
        try:
            yield
        finally:
            os.killpg(browser.pid, signal.SIGKILL)


def test_event_source_resumes_and_obeys_the_origins(start_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    reports: list[Report] = []
    with serve_page(reports) as page_port:
        allowed_origin = f"http://127.0.0.1:{page_port}"
        cluster = start_cluster(frontends=2, environment={"TERMFLOW_HTTP_ALLOWED_ORIGINS": allowed_origin})
        query = urllib.parse.urlencode({"query": "SELECT id, city FROM v WHERE id < 5"})
        fragment = urllib.parse.quote(f"http://127.0.0.1:{get_http_port(cluster, 1)}/api/subscribe?{query}")
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE t (id int PRIMARY KEY, city text)")
            connection.execute("INSERT INTO t VALUES (1, 'Oslo'), (9, 'Bern')")
            connection.execute("CREATE MATERIALIZED VIEW v AS TABLE t")

            with open_page(f"http://localhost:{page_port}/#{fragment}", tmp_path / "refused"):
                assert wait_until(lambda: reports, 120)
            assert reports == [{"isClosed": True}]
            reports.clear()

            with open_page(f"{allowed_origin}/#{fragment}", tmp_path / "allowed"):
                assert wait_until(lambda: reports, 120)
                cluster.kill_nodes("frontend-1")
                for city in ("Riga", "Köln"):
                    connection.execute("UPDATE t SET city = %s", [city])
                    epoch = flush_view(connection)
                cluster.start_node("frontend-1")
                assert wait_until(lambda: any(report.get("epoch", 0) >= epoch for report in reports), 120)
                connection.execute("DROP MATERIALIZED VIEW v")
                assert wait_until(lambda: {"isClosed": True} in reports, 120)

    epochs = [report["epoch"] for report in reports if "epoch" in report]
    assert epochs == list(range(epochs[0], epochs[-1] + 1))
    changes = [(change["weight"], change["row"]["city"]) for report in reports for change in report.get("changes", [])]
    assert changes == [(1, "Oslo"), (-1, "Oslo"), (1, "Riga"), (-1, "Riga"), (1, "Köln")]
    assert {"isClosed": False} in reports
    assert "42P01" in [report.get("sqlstate") for report in reports]
