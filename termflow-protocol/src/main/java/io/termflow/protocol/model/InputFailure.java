package io.termflow.protocol.model;

/**
 * Why a reader of a table's input has been failing. It retries, and the catalog has the failure so
 * that the table's views can show it.
 *
 * @param freshMillis the table has all of the reader's input up to this time
 */
public record InputFailure(int readerIndex, String cause, long freshMillis) {}
