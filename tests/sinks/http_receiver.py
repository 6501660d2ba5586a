"""An HTTP server that records the requests of sinks."""

import http.server
import json
import threading
from collections.abc import Callable
from dataclasses import dataclass
from email.message import Message
from typing import Any


@dataclass(frozen=True)
class Request:
    path: str
    headers: Message
    body: bytes
    status: int

    def parse_body(self) -> Any:
        return json.loads(self.body)


class HttpReceiver:
    def __init__(self) -> None:
        self.requests: list[Request] = []
        # Status 0 accepts the request, and closes the connection without a response.
        self.choose_status: Callable[[], int] = lambda: 200
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                byte_count = int(self.headers["Content-Length"])
                body = self.rfile.read(byte_count)
                status = receiver.choose_status() if len(body) == byte_count else 400
                receiver.requests.append(Request(self.path, self.headers, body, status))
                self.close_connection = status == 0
                if status:
                    self.send_response(status)
                    self.send_header("Location", "/redirected")
                    self.send_header("Content-Length", "0")
                    self.end_headers()

            def log_message(self, *_: Any) -> None:
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.server.shutdown()
        self.server.server_close()

    def list_accepted(self) -> list[Request]:
        """Returns the first accepted request of each key, and checks that a key always has the same body."""
        bodies: dict[str, bytes] = {}
        accepted: dict[str, Request] = {}
        for request in list(self.requests):
            key = request.headers["Idempotency-Key"]
            if request.status != 400:
                assert bodies.setdefault(key, request.body) == request.body
            if request.status in (0, 200):
                accepted.setdefault(key, request)
        return list(accepted.values())

    def list_epochs(self) -> list[list[tuple[Any, ...]]]:
        """Returns the changes (weight, value, ...) of each complete epoch."""
        epochs: list[list[tuple[Any, ...]]] = []
        changes: list[tuple[Any, ...]] = []
        last_epoch, is_open = -1, False
        for request in self.list_accepted():
            body = request.parse_body()
            assert body["epoch"] == last_epoch if is_open else body["epoch"] > last_epoch
            changes += [(change["weight"], *change["row"].values()) for change in body["changes"]]
            last_epoch, is_open = body["epoch"], request.headers["Termflow-Epoch-End"] != "true"
            if not is_open:
                epochs.append(changes)
                changes = []
        return epochs
