from datetime import timedelta
from os import PathLike
from typing import Any, final

@final
class Connection:
    def __new__(cls, profile: str | PathLike[str]) -> Connection: ...
    def get_identity(self) -> str: ...
    def execute(
        self,
        sql: str,
        parameters: list[tuple[str | None, str]],
        array_indexes: list[int],
        timeout: float,
        window_scope: str,
    ) -> dict[str, Any]: ...
    def append_file(
        self,
        table: str,
        path: str,
        options: dict[str, bool | int | str | None],
        timeout: float,
    ) -> tuple[tuple[int, int, int, str | None], str | None]: ...
    def get_feed_position(self, table: str, feed: str, timeout: float) -> int: ...
    def accept_price(self, table: str, price: int) -> None: ...
    def flush_payments(self) -> None: ...

def verify_file(
    path: str | PathLike[str],
    profile: str | PathLike[str] | None,
    genesis: str | PathLike[str] | None,
    expected_tables: list[str],
    max_age: timedelta | None,
) -> dict[str, Any]: ...
