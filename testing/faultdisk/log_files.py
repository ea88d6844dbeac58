"""Reads a write-ahead log's files. It repeats log/sector.rs and log/record.rs in the store."""

import struct
import zlib
from collections.abc import Iterator
from pathlib import Path

SECTOR, BODY = 512, 496
MAGIC, ENTRY = b"\xf3MRDlog\x01", 0


def written_part(segment: Path) -> bytes:
    """The segment up to the end of its last write."""
    data, number = segment.read_bytes(), struct.pack("<I", int(segment.stem))
    ends = (at + SECTOR for at in range(0, len(data), SECTOR) if data.startswith(number, at + BODY))
    return data[: max(ends, default=0)]


def written_segments(log: Path) -> dict[Path, bytes]:
    """Oldest first."""
    return {it: part for it in sorted(log.glob("*.wal")) if (part := written_part(it))}


def records_in(file: Path) -> Iterator[bytes]:
    """Each intact record without its random mask: the write's number, the label and the payload."""
    data = file.read_bytes()
    if file.suffix == ".wal":
        data = written_part(file)
        data = b"".join(data[at : at + BODY] for at in range(0, len(data), SECTOR))
    for rest in data.split(MAGIC)[1:]:
        length, checksum = struct.unpack("<2I", rest[:8].ljust(8))
        if zlib.crc32(body := rest[8 : 8 + length]) == checksum:
            mask = (body[:8] * (length // 8))[: length - 8]
            yield (int.from_bytes(body[8:]) ^ int.from_bytes(mask)).to_bytes(length - 8)


def entries_in(log: Path) -> set[bytes]:
    """Each intact entry, without the number of the write that stored it."""
    records = (record for file in log.glob("*.wal") for record in records_in(file))
    labelled = (it[next(at for at, byte in enumerate(it) if byte < 128) + 1 :] for it in records)
    return {it for it in labelled if it[0] == ENTRY}
