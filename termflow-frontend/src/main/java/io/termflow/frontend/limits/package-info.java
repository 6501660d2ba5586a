/**
 * The limits on what one client can send or hold.
 *
 * <p>They are in {@link Limits}.
 */
package io.termflow.frontend.limits;
