"""Typed MessagePack for everything that is stored or sent. Decoding never runs code."""

import hashlib
from functools import cache
from typing import Any, TypeVar

import msgspec
import numpy as np

T = TypeVar("T")


def encode(value: object) -> bytes:
    """Values that were built alike give equal bytes, so the result can be hashed."""
    return msgspec.msgpack.encode(value, enc_hook=_encode_array)


def decode(data: bytes | bytearray | memoryview, kind: type[T]) -> T:
    """Raises `msgspec.DecodeError` unless `data` holds a `kind`."""
    value: T = _decoder(kind).decode(data)  # type: ignore[arg-type]
    return value


def shortest(data: bytes) -> bytes:
    """Encode again with the shortest headers. A struct's header depends on its unset fields too."""
    return msgspec.msgpack.encode(msgspec.msgpack.decode(data))


def content_hash(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def fields_to_hash(value: msgspec.Struct, first_released: int) -> dict[str, object]:
    """The `first_released` fields, and those added since unless they have their defaults.

    So a new setting does not change the hashes in stored runs.
    """
    return {
        each.encode_name: getattr(value, each.name)
        for number, each in enumerate(msgspec.structs.fields(value))
        if number < first_released or getattr(value, each.name) != each.default
    }


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    """Making one for a union takes far longer than decoding a heartbeat."""
    return msgspec.msgpack.Decoder(kind, dec_hook=_decode_array)


def _encode_array(value: object) -> object:
    if isinstance(value, np.ndarray):
        return value.dtype.str, value.shape, value.tobytes()
    if isinstance(value, np.generic):
        return value.item()
    raise NotImplementedError(f"cannot encode a {type(value).__name__}")


def _decode_array(_: type, fields: Any) -> object:
    dtype, shape, data = fields
    return np.frombuffer(data, dtype).reshape(shape).copy()
