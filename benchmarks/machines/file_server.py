#!/usr/bin/env python3
"""Usage: file_server.py ADDRESS PORT DIRECTORY. Serves the directory's files, and this machine's clock at /time."""

import functools
import sys
import time
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer


class Handler(SimpleHTTPRequestHandler):
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        if self.path == "/time":
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 17\r\n\r\n%.6f" % time.time())
        else:
            super().do_GET()

    def log_message(self, *_: object) -> None:
        pass


if __name__ == "__main__":
    address, port, directory = sys.argv[1:]
    ThreadingHTTPServer.request_queue_size = 128
    ThreadingHTTPServer((address, int(port)), functools.partial(Handler, directory=directory)).serve_forever()
