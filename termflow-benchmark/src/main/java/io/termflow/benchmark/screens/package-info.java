/**
 * The load of {@code termflow-bench screens}: thousands of subscribers and readers of one view.
 *
 * <p>{@link ScreenLoad} runs it. {@link Fleet} generates the events and knows the right answers,
 * {@link Screen} is one subscriber, and {@link CommitLog} has the prefix and time of each epoch.
 */
package io.termflow.benchmark.screens;
