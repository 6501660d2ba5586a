/**
 * The result of a task, readable at each retained epoch.
 *
 * <p>{@link VersionedResultStore} maps epochs to versions of the result table, and a {@link
 * ResultCursor} reads one version. A {@link HashLookup} or an {@link IndexScan} of an {@link
 * OrderedIndex} finds its candidate rows.
 */
package io.termflow.dataflow.result;
