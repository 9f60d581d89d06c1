from os import PathLike
from typing import Any, final

@final
class Connection:
    def __new__(cls, profile: str | PathLike[str]) -> Connection: ...
    def get_identity(self) -> str: ...
    def execute(
        self, sql: str, parameters: list[tuple[str | None, str]], timeout: float, window_scope: str
    ) -> dict[str, Any]: ...
    def append_file(
        self,
        table: str,
        path: str,
        earlier_path: str | None,
        options: dict[str, bool],
        timeout: float,
    ) -> tuple[int, int, int]: ...
    def accept_price(self, table: str, price: int) -> None: ...
    def flush_payments(self) -> None: ...

def verify_file(
    network_path: str | PathLike[str], is_profile: bool, path: str | PathLike[str]
) -> dict[str, Any]: ...
