/**
 * The boundary between Termflow and the modules that copy data from or to another system. A
 * connector sees the cluster through a {@link io.termflow.connector.ConnectorContext}.
 *
 * <p>A source stores each record exactly once by these rules:
 *
 * <ul>
 *   <li>Each independent stream, such as a Kafka partition, is one named producer of the log. Its
 *       write has a {@code Continuation} with the producer's previous sequence and a {@code
 *       ConnectorPosition}, whose bytes only the connector interprets.
 *   <li>The log stores the rows and the position atomically, and accepts one write per sequence.
 *       Two tasks that read the same stream therefore need no other fencing.
 *   <li>After any failure, a task discards its state and starts from the positions that {@code
 *       getPositions} returns. Backups include those.
 *   <li>A stream that cannot continue keeps its position, and reports an {@code InputStop} to the
 *       catalog, from which the table's views take their error.
 * </ul>
 */
package io.termflow.connector;
