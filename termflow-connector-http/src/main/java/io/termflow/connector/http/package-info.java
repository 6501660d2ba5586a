/**
 * Posts the changes of views to HTTP servers. {@link HttpSinkWriter} divides them into requests,
 * and {@link HttpTarget} sends those.
 */
package io.termflow.connector.http;
