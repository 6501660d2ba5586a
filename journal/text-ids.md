# Ids of text values

## Problem

Tables store a text or an unconstrained numeric as the id of an interned value. In a profile of 111
untuned views on 8 workers at 300,000 events/s, the pool took 0.34 of 2.1 cores. Interning cost three
cache misses (slot, entry, bytes), reading back two, and every copy of a row one for the reference count.

## Options

| Option | Verdict |
|---|---|
| Keep up to 16 bytes in the entry | Built. One cache line serves the comparison, the copy and the count |
| Keep up to 7 bytes in the id | Built. No entry at all |
| 10 characters of 6 bits in the id | Not built. It needs a table lookup per byte, and ends at 10 characters |
| Intern a prefix, and parse a decimal suffix | Not built. It suits only one style of key |
| Intern all but the last 4 bytes, which stay in the id | Built, for values of up to 20 bytes. Keys with common prefixes share a few cached entries; other keys cost what they did |

Longer values are interned whole, so that a state's size still bounds its checkpoint's. Checkpoints hold
the bytes, so no format changed.

## Result

Single runs on one 8-core VM, relative to the load generator's CPU time: 6% fewer worker cores, and 1,301
instead of 1,683 MiB of state. The guess was 12%. Ids are no longer dense, so the
[direct key cache](direct-key-cache.md) does not apply to text, and the table's own hash probe returned.

A numeric has 6 constant bytes, so even `12.5` had an entry. Positive ones of up to 12 digits are now
packed into the id too; this was not timed alone. Comparing and storing a result's text by id, for a whole
batch, saved 1.3% of the operators' time.
