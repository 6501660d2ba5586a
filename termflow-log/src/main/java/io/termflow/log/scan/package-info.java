/**
 * Serves the fetches of a log server.
 *
 * <p>Each event loop has a {@link FetchService}, whose {@link FetchScheduler} runs them in time
 * slices.
 */
package io.termflow.log.scan;
