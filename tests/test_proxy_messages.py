"""Sequences of PostgreSQL protocol messages that client libraries do not send."""

import socket
import struct
from collections.abc import Callable, Iterator
from urllib.parse import urlsplit

import psycopg

from network import TIMEOUT_SECONDS, User

PROTOCOL_VERSION = 3 << 16
TERMINATE = (b"X", b"")
SYNC = (b"S", b"")


def exchange_messages(
    uri: str, *messages: tuple[bytes, bytes] | Callable[[], object]
) -> list[tuple[bytes, bytes]]:
    """Sends a startup packet and `messages`, and returns the replies until the proxy closes.

    A function among `messages` is called once those before it are sent.
    """
    startup = (b"", struct.pack("!I", PROTOCOL_VERSION) + b"user\0test\0\0")
    address, request = urlsplit(uri), b""
    with socket.create_connection((address.hostname, address.port), TIMEOUT_SECONDS) as connection:
        for message in (startup, *messages, TERMINATE):
            if isinstance(message, tuple):
                request += message[0] + struct.pack("!I", len(message[1]) + 4) + message[1]
            else:
                connection.sendall(request)
                request = b""
                message()
        connection.sendall(request)
        return list(split_replies(connection.makefile("rb").read()))


def split_replies(data: bytes) -> Iterator[tuple[bytes, bytes]]:
    while data:
        end = 1 + struct.unpack("!I", data[1:5])[0]
        yield data[:1], data[5:end]
        data = data[end:]


def build_execution(sql: str) -> list[tuple[bytes, bytes]]:
    """Returns Parse, Bind and Execute for the unnamed statement and portal."""
    return [(b"P", b"\0" + sql.encode() + bytes(3)), (b"B", bytes(8)), (b"E", bytes(5))]


def test_no_query_runs_before_authentication(owner: User) -> None:
    query = (b"Q", b"SELECT 1\0")
    attempts = [
        [],
        [(b"p", b"PLAIN\0" + struct.pack("!i", -1))],
        [(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", 1) + b"x")],
        [*build_execution("SELECT 1"), SYNC],
    ]
    with owner.run_proxy() as uri:
        for attempt in attempts:
            tags = {tag for tag, _ in exchange_messages(uri, *attempt, query)}
            assert {b"R"} <= tags <= {b"R", b"E"}, attempt


def test_a_portal_writes_once_and_holds_one_command(owner: User) -> None:
    with (
        owner.run_proxy("--no-password", "--timeout", TIMEOUT_SECONDS) as uri,
        psycopg.connect(uri, autocommit=True) as connection,
    ):
        connection.execute("CREATE TABLE portals (id INTEGER)")
        insertion = build_execution("INSERT INTO portals VALUES (1)")
        script = build_execution("BEGIN; INSERT INTO portals VALUES (2)")
        replies = exchange_messages(uri, *insertion, insertion[-1], SYNC, *script, SYNC)
        outcomes = [(tag, body) for tag, body in replies if tag in b"CE"]
        assert [tag for tag, _ in outcomes] == [b"C", b"E", b"E"]
        assert b"C42601\0" in outcomes[2][1]
        assert connection.execute("SELECT id FROM portals").fetchall() == [(1,)]
