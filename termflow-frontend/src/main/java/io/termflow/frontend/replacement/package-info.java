/**
 * Replaces running materialized views.
 *
 * <p>{@link ViewReplacement} runs a replacement. {@link ViewRepair} starts one for a defective
 * plan, and {@link ViewTimeRepair} after clocks were corrected.
 */
package io.termflow.frontend.replacement;
