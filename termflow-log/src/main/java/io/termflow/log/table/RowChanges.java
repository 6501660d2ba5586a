package io.termflow.log.table;

import io.termflow.core.batch.Value;
import java.util.NavigableSet;

/** What one statement removes from {@code rows} and adds to them, each in key order. */
record RowChanges(KeyedRows rows, NavigableSet<Value[]> removed, NavigableSet<Value[]> added) {}
