/**
 * What the clients of the frontends are doing, for an operator who has to find and end a statement.
 *
 * <p>{@link SessionRegistry} admits the sessions of one frontend, and keeps a {@link
 * SessionActivity} for each. {@link ClusterSessions} lists and signals those of all frontends.
 * {@link QueryMetrics} counts latencies and errors.
 */
package io.termflow.frontend.activity;
