/**
 * The dashboard, metrics and health checks.
 *
 * <p>{@link MonitoringServer} serves them over HTTP. {@link Overview} is the dashboard's document,
 * and {@link ClusterMetrics} computes the metrics.
 */
package io.termflow.frontend.monitoring;
