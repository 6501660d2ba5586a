/**
 * The messages between nodes.
 *
 * <p>Each is a {@link Message}, and one with a response is a {@link Request}. They are grouped by
 * subject, as in {@link TaskMessage}, {@link LogMessage} and {@link CatalogMessage}.
 */
package io.termflow.protocol.message;
