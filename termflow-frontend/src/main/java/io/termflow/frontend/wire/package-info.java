/**
 * The PostgreSQL wire protocol.
 *
 * <p>{@link SqlServer} gives each client a thread, on which {@link QueryProtocol} handles its
 * messages after the startup.
 */
package io.termflow.frontend.wire;
