"""Reads what a running node has stored, so that a test can wait for a state instead of a duration."""

import re
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

SLOT_BYTES = 4096
SLOT_HEADER_BYTES = 9
SEGMENT_HEADER = b"RaftLog1"
ENTRY_CHECKSUM_BYTES = 4


def decode_varint(content: bytes, offset: int) -> tuple[int, int]:
    """Returns the unsigned value at offset, and the offset after it."""
    value = 0
    for byte_index, byte in enumerate(content[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * byte_index
        if byte < 0x80:
            return value, offset + byte_index + 1
    raise ValueError(f"no varint at offset {offset}")


def decode_integers(content: bytes, offset: int) -> Iterator[int]:
    """Yields the integers of RecordCodec, in which each record begins with its null mask."""
    while True:
        value, offset = decode_varint(content, offset)
        yield (value >> 1) ^ -(value & 1)


def read_latest_slot(path: Path) -> Iterator[int]:
    content = path.read_bytes()
    start = max((0, SLOT_BYTES), key=lambda offset: content[offset + 1 : offset + SLOT_HEADER_BYTES])
    return decode_integers(content, start + SLOT_HEADER_BYTES)


def read_witnessed_index(node_directory: Path) -> int:
    """Returns the index of the coordinators' entry that the node has saved."""
    _mask, _leadership_id, index = islice(read_latest_slot(node_directory / "coordinator-position"), 3)
    return index


def read_holder_indexes(node_directory: Path) -> list[int]:
    """Returns an empty list until the member has saved a replication record."""
    for path in node_directory.glob("raft/*/replication"):
        integers = read_latest_slot(path)
        *_masks, _term, _index, holder_count = islice(integers, 6)
        return list(islice(integers, holder_count))
    return []


def read_committed_entry(node_directory: Path) -> tuple[int, int]:
    """Returns the term and the index."""
    (path,) = node_directory.glob("raft/*/committed")
    _mask, term, index = islice(decode_integers(path.read_bytes(), 1), 3)
    return term, index


def read_term(node_directory: Path) -> int:
    (path,) = node_directory.glob("raft/*/current/raft-meta")
    (term,) = re.findall(r"^term=(\d+)", path.read_text(), re.MULTILINE)
    return int(term)


def read_last_index(node_directory: Path) -> int:
    """Counts the entries of the open segment, which is preallocated with zeros."""
    (path,) = node_directory.glob("raft/*/current/log_inprogress_*")
    content = path.read_bytes()
    next_index = int(path.name.removeprefix("log_inprogress_"))
    offset = len(SEGMENT_HEADER)
    while offset < len(content) and content[offset]:
        entry_bytes, offset = decode_varint(content, offset)
        offset += entry_bytes + ENTRY_CHECKSUM_BYTES
        next_index += 1
    return next_index - 1
