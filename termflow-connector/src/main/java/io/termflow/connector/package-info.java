/**
 * The boundary between Termflow and the modules that copy data from or to another system. A
 * connector sees the cluster through a {@link io.termflow.connector.ConnectorContext}.
 */
package io.termflow.connector;
