package io.termflow.dataflow.index;

/**
 * The entries from {@code start} to {@code end}, in the direction in which a scan visits them.
 *
 * @param sortedKeyCount entries that differ in this many leading index columns are visited in the
 *     scan's order
 * @param isSorted whether those columns decide the whole order of the scan
 */
public record KeyRange(
    IndexEntry start, IndexEntry end, boolean isBackward, int sortedKeyCount, boolean isSorted) {}
