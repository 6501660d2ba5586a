/**
 * The replicated state of a log group.
 *
 * <p>{@link LogState} applies each {@link LogCommand}. A {@link Partition} has committed rows, and
 * {@link ProducerTable} the latest write of each producer.
 */
package io.termflow.log.state;
