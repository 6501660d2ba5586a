/**
 * Lets the workers of one host share their fetches from the log.
 *
 * <p>{@link HostCache} fetches the latest rows once. {@link HostCacheClient} sends it a worker's
 * fetches while the {@link HostCachePolicy} says so.
 */
package io.termflow.logclient.host;
