/**
 * The contract of operators, the simple ones, and their handling of failing rows.
 *
 * <p>Start with {@link Operator}. {@link FailureSite} records the failures of a plan node, and
 * {@link ResultWriter} applies the root's changes to the result table.
 */
package io.termflow.dataflow.operator;
