/**
 * One client's subscription to a view, whatever its protocol.
 *
 * <p>A {@link Subscription} sends the snapshot and then each epoch to a {@link ChangeStream}, and
 * checks the privileges before each. {@link CopyChangeStream} is the stream of {@code COPY
 * (SUBSCRIBE ...)}.
 */
package io.termflow.frontend.subscription;
