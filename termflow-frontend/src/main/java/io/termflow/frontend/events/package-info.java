/**
 * Subscriptions as server-sent events, for browsers.
 *
 * <p>{@link SubscribeHandler} admits a request as a session of its role, and runs its query with an
 * {@link EventStream}. {@link RequestExecutor} bounds the requests before that. {@link
 * OriginPolicy} decides which pages may send one, and {@link WriteTimeouts} disconnects the HTTP
 * clients that stop reading.
 */
package io.termflow.frontend.events;
