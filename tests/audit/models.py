"""Models that decide from a view's rows alone which input they contain, and whether they are exact for it.

find_progress returns a vector that never decreases in a correct history, or None if no input prefix gives the rows.
"""

import numpy as np

from audit import workload


class KeyedModel:
    def __init__(self, writes):
        self.states = workload.compute_keyed_states(max(write.get("number", 0) for write in writes))

    def find_progress(self, rows):
        sequence = next((a for row_id, a, _ in rows if row_id == workload.SEQUENCE_ID), 0)
        return (sequence,) if sequence < len(self.states) and list(rows) == self.states[sequence] else None

    def locate_write(self, number):
        """Returns the index in the progress vector, and the lowest value there that includes the write."""
        return 0, number


class LedgerModel:
    def __init__(self, table, writes):
        positions = {w["number"]: tuple(map(int, w["position"].split(":"))) for w in writes if "position" in w}
        numbers = sorted(positions, key=positions.get)
        self.partitions, self.end_offsets = np.array([positions[number] for number in numbers]).T
        self.indexes = np.arange(len(numbers)) - np.searchsorted(self.partitions, self.partitions)
        self.locations = {
            n: (int(p), int(i) + 1) for n, p, i in zip(numbers, self.partitions, self.indexes, strict=True)
        }
        block_numbers, self.bit_indexes = np.divmod(numbers, workload.BLOCK_SIZE)
        self.block_ids, self.blocks = np.unique(block_numbers + workload.BLOCK_BASE, return_inverse=True)
        rows = np.array([(i, *row[2:]) for i, n in enumerate(numbers) for row in workload.generate_rows(table, n)])
        self.counts, self.totals = np.zeros((2, len(numbers), workload.KEY_COUNT))
        np.add.at(self.counts, (rows[:, 0], rows[:, 1]), 1)
        np.add.at(self.totals, (rows[:, 0], rows[:, 1]), rows[:, 2])
        self.row_counts = self.counts.sum(axis=1)

    def count_writes(self, is_included):
        return np.bincount(self.partitions[is_included], minlength=3)

    def find_progress(self, rows):
        masks = {row_id: b for row_id, _, b in rows}
        block_masks = np.array([masks.get(block_id, 0) for block_id in self.block_ids.tolist()])
        progress = self.count_writes((block_masks[self.blocks] >> self.bit_indexes & 1).astype(bool))
        weights = (self.indexes < progress[self.partitions]).astype(float)
        expected = np.concatenate(
            [
                [np.arange(workload.KEY_COUNT), weights @ self.counts, weights @ self.totals],
                [
                    self.block_ids,
                    np.bincount(self.blocks, weights * self.row_counts),
                    np.bincount(self.blocks, weights * 2.0**self.bit_indexes),
                ],
            ],
            axis=1,
        ).T.astype(np.int64)
        return tuple(progress.tolist()) if expected[expected[:, 1] > 0].tolist() == list(map(list, rows)) else None

    def locate_write(self, number):
        return self.locations[number]

    def convert_prefix(self, prefix):
        """Returns the progress at the (partition, end offset) pairs of termflow.get_prefix."""
        limits = np.array([dict(prefix)[partition] for partition in range(3)])
        return tuple(self.count_writes(self.end_offsets <= limits[self.partitions]).tolist())
