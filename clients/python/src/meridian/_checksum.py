"""Ends each message of a stream with its CRC-32, so that a bit that flips in a buffer changes nothing.

TLS protects a message only on the wire. ledger.proto describes the format.
"""

import zlib

from google.protobuf.message import DecodeError

from meridian.v1 import ledger_pb2 as wire

HEADER = "meridian-checksum"
REQUEST = (HEADER, "crc32")
FIELD_KEY = b"\xfd\x7f"
TRAILER_LEN = 6


def trailer(message: bytes) -> bytes:
    return FIELD_KEY + zlib.crc32(message).to_bytes(4, "little")


def encode(calls: wire.Calls) -> bytes:
    message = calls.SerializeToString()
    return message + trailer(message)


def decode(message: bytes, is_checked: bool) -> wire.Replies:
    """`is_checked` says whether the node has promised checksums, which one of an earlier release does not."""
    if is_checked:
        message, stated = message[:-TRAILER_LEN], message[-TRAILER_LEN:]
        if stated != trailer(message):
            raise ConnectionError("its reply does not fit its checksum")
    try:
        return wire.Replies.FromString(message)
    except DecodeError as error:
        raise ConnectionError("its reply cannot be read") from error
