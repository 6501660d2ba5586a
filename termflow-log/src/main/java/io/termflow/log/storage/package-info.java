/**
 * The files of a log server.
 *
 * <p>{@link SegmentStore} has the committed rows of a partition, and {@link RowFiles} the blocks of
 * large statements. {@link LocalJournal} replaces Raft for a single server.
 */
package io.termflow.log.storage;
