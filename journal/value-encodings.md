# Numbered text and decimal doubles as integers

## Problem

A checkpoint stored a key such as `TRK-012345` as a dictionary entry and a code, about 12 bytes for 18 bits of
information, and a coordinate with six decimals as 8 bytes. Sealing a join's events copied, hashed and compared their
text several times: that was two thirds of `SealedRows` in a profile. Text keys also missed the
[direct key cache](direct-key-cache.md), because their [ids](text-ids.md) were not consecutive.

## Options

| Option | Verdict |
|---|---|
| Keep only the bits that vary between values | Not built. It also suits hexadecimal keys, but the mask differs per batch, so it gives no stable id, and digits take 4 bits each |
| A prefix and up to 8 trailing digits as a number | Built, for ids, checkpoint columns and segments. `text-ids.md` rejected it as suiting one style of key; other values keep their earlier form, so it costs them one test |
| Doubles as digits and a scale, if every value of a section converts back exactly | Built |
| Bit-packed codes for small dictionaries | Built. They took a whole byte |
| Sort and merge a join's events as words, with one hash per dictionary entry | Built (`ColumnWords`) |

## Result

Operators and deltas in process, 500,000 events/s of the `untuned` generator, one task, epochs of 300 ms, seconds 65 to 75,
before compression. One run each, before the sliding aggregates changed, on a shared machine. Final rows were equal. The changes were
measured together; the last column names those that apply to the view.

| View | ns per row | kB/s | Changes |
|---|---|---|---|
| `speeding_by_road` | 376 to 218 | 312 to 260 | Sorting as words |
| `driver_overspeed` | 723 to 374 | 1,115 to 519 | The same, and numbered text in segments |
| `trucks_at_home` | 1,595 to 1,304 | 265 to 87 | The same, and doubles |
| `truck_position` | 317 to 289 | 1,713 to 878 | Doubles and codes in checkpoints |
| `fleet_state` | 540 to 462 | 751 to 167 | Ids, and numbered text in checkpoints |
| `overdue_express` | 842 to 834 | 151 to 16 | Numbered text in checkpoints |
| 28 views with joins and windows | 1,382 to 1,004 thousandths of a core | 16,489 to 8,079 | These, and merged rows before a delay |

## Wrong guesses, and what remains

- The direct key cache was expected to halve a keyed table's cost. It gained about 14%: the row, its undo image and
  the conversion back to text remain.
- One long segment made `GatherLimit` measure each row of every table of its task, because the pool had one maximum
  length. Segments now have the type `TableSpec.BLOB`. The profile gave that code 9%, partly by misattributing cache
  misses; the gain was within the noise.
- Keys of varying width, such as `user-7` and `user-123`, and UUIDs gain nothing in checkpoints.
