/**
 * Stores the committed changes of views, so that a sink or a subscriber can be away for longer than
 * the workers keep an epoch.
 *
 * <p>A {@link io.termflow.frontend.changelog.ChangeRecorder} reads each epoch as a subscriber does,
 * and appends its net changes to a table of the log servers, as frames. Each write stores the
 * recorder's position, and the log accepts one write per sequence number, so two recorders cannot
 * both continue a log. The frames of an epoch can take several writes. If their recorder fails in
 * between, the next one marks them as abandoned, and readers skip them.
 */
package io.termflow.frontend.changelog;
