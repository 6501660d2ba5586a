/**
 * Caches what a frontend has read from views.
 *
 * <p>{@link ResultCache} keeps a {@link CachedEpoch} per view. {@link TaskSelector} finds the tasks
 * that a read needs.
 */
package io.termflow.frontend.read;
