/**
 * The changes of views, read once per frontend for all of its subscribers.
 *
 * <p>{@link EpochCache} lets the subscribers that need the same epoch share one {@link StepReader},
 * and bounds what slow ones hold. The result is an {@link EpochChanges}. A subscriber's {@link
 * SelectionEvaluator} turns its filter into {@link KeyRanges}, and looks those up in the epoch's
 * {@link RowIndex}, so its cost follows the rows that it receives.
 */
package io.termflow.frontend.changefeed;
