"""A client for Tallyhouse that verifies every answer on this machine."""

from .answer import Answer, Commitment
from .connection import Connection, Receipt, connect, verify
from .errors import (
    DeniedError,
    Error,
    InvalidRequestError,
    PartialResultWarning,
    PerturbedResultWarning,
    UnavailableError,
    VerificationError,
    WithheldDataWarning,
)

__all__ = [
    "Answer",
    "Commitment",
    "Connection",
    "DeniedError",
    "Error",
    "InvalidRequestError",
    "PartialResultWarning",
    "PerturbedResultWarning",
    "Receipt",
    "UnavailableError",
    "VerificationError",
    "WithheldDataWarning",
    "connect",
    "verify",
]
