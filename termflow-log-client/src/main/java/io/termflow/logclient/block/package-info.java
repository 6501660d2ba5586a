/**
 * Evaluates scans over blocks of logged rows, on log servers and in host caches.
 *
 * <p>{@link BlockScanner} applies a {@link CompiledFilter} to each {@link Block}, and {@link
 * ScanOutput} collects the selected rows.
 */
package io.termflow.logclient.block;
