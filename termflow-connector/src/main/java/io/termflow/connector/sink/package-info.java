/**
 * What a module implements to deliver the changes of a view to another system. It provides a {@link
 * io.termflow.connector.sink.SinkConnector} as a service of {@link java.util.ServiceLoader}.
 *
 * <p>Termflow stores the changes, assigns the task, retries, and compares the progress with its
 * own. A connector delivers each change exactly once by these rules:
 *
 * <ul>
 *   <li>Opening a writer ends the transaction of every earlier writer of the sink, and keeps those
 *       writers from committing.
 *   <li>A transaction stores its changes together with a progress text, which the connector does
 *       not interpret.
 *   <li>After any exception, the writer is closed. The next one reads the progress, so a commit
 *       with an unknown outcome is never repeated.
 * </ul>
 */
package io.termflow.connector.sink;
