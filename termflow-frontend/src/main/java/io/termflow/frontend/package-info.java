/**
 * The frontend role, which serves SQL clients and has no durable state.
 *
 * <p>{@link FrontendNode} starts it. A statement passes through the packages {@code wire}, {@code
 * session} and {@code executor}.
 */
package io.termflow.frontend;
