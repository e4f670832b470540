"""What the kernel knows about a TCP connection, from Linux's `struct tcp_info`."""

import socket
import struct
from typing import NamedTuple

_FIELDS = struct.Struct("=52xII8xI28xI16xQQ12xI4xI8xQQ32xI")


class TcpInfo(NamedTuple):
    since_data_ms: int
    """Since data last arrived, whether or not the process has read it."""
    since_ack_ms: int
    round_trip_us: int
    segments_resent: int
    bytes_acknowledged: int
    bytes_received: int
    least_round_trip_us: int
    segments_sent: int
    busy_us: int
    """For how long there has been data to deliver, in all."""
    receiver_limited_us: int
    """The part of `busy_us` in which the receiver had no room for it."""
    segments_duplicated: int
    """Those that were resent although they had arrived."""


def tcp_info(connection: socket.socket) -> TcpInfo:
    """Counters that an old kernel lacks are 0."""
    raw = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _FIELDS.size)
    return TcpInfo(*_FIELDS.unpack(raw.ljust(_FIELDS.size, b"\0")))
