"""Sends a few malformed messages to a sandbox's ports, and prints those that were open.

Arguments: SEED HOST:PORT...
"""

import socket
import sys
from contextlib import ExitStack, suppress
from random import Random


def main() -> None:
    rng = Random(int(sys.argv[1]))
    messages = b"", b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 64, bytes(4096), rng.randbytes(100_000)
    with ExitStack() as left_open:
        for target in sys.argv[2:]:
            host, port = target.split(":")
            with suppress(OSError):
                for message in messages:
                    line = left_open.enter_context(socket.create_connection((host, int(port)), 5))
                    with suppress(OSError):
                        line.sendall(message)
                print(target)


if __name__ == "__main__":
    main()
