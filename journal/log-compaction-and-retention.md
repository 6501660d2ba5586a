# Removing rows under readers that have only an offset

## Problem

A reader's whole state is one offset, it reads in many fetches from any replica, and a new view is
unknown to retention until the coordinator is asked again. Removing rows must give such a reader
right rows or an error. The options were compared on paper.

## Compaction

Replacing the changes below offset C by the n live rows at `[C - n, C)` is the obvious design, and it
is wrong: a reader in the middle of that range silently continues in different rows. A generation
number in every read and checkpoint would detect that, but could only fail the reader.

Instead, a statement appends a copy of the table (a base) at fresh offsets, after one unused offset.
A reader from below stops at the unused offset and jumps past the base; a reader that starts inside
the base reads it. No offset ever changes its meaning, and compaction becomes ordinary retention. The
base is part of a user's statement, so every epoch still ends at some write's reported offset. The
cost is that this statement waits for the copy, at most once per two changes per row.

## Retention

A view can be created, and start at the oldest offset, between the coordinator's answer and the
deletion. So a partition has two limits. One round moves the *start*, where new readers begin. A
later round moves the *floor* up to the earlier start, using an answer that must include every view
that saw the old start. Both are replicated entries, so replicas agree on them.
