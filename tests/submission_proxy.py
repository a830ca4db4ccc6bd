"""A proxy of a member node's API that intercepts the first submission."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx

import kairn


def start_proxy(address, handle_first_submission, rewrite_path=lambda path: path, prefix="POST"):
    """`handle_first_submission` gets a function that forwards the request, and returns the response,
    or None to drop it. It gets the first request whose request line starts with `prefix`."""
    callbacks = [handle_first_submission]

    class Handler(BaseHTTPRequestHandler):
        def handle_request(self):
            content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            url, headers = f"http://{address}{rewrite_path(self.path)}", dict(self.headers)

            def forward_request(timeout_seconds=60):
                options = {"headers": headers, "trust_env": False, "timeout": timeout_seconds}
                return httpx.request(self.command, url, content=content, **options)

            is_first = self.requestline.startswith(prefix) and callbacks
            response = callbacks.pop()(forward_request) if is_first else forward_request()
            if response is None:
                return
            self.send_response(response.status_code)
            self.send_header("Content-Length", str(len(response.content)))
            self.end_headers()
            self.wfile.write(response.content)

        do_GET = do_POST = handle_request

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def submit_through_proxy(network, trades, handle_first_attempt):
    address, token_path = network.read_buyer_api()
    token = token_path.read_text()
    with start_proxy(address, handle_first_attempt) as proxy:
        try:
            with kairn.MemberClient(f"http://127.0.0.1:{proxy.server_port}", token) as client:
                return client.submit_trades(trades)
        finally:
            proxy.shutdown()
