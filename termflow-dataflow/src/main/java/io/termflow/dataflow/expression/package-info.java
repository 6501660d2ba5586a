/**
 * Builds, rewrites and evaluates resolved expressions.
 *
 * <p>{@link Expressions} builds and rewrites them, and {@link ExpressionCompiler} compiles them for
 * batches. {@link FusedLoopGenerator} generates one loop for several calls.
 */
package io.termflow.dataflow.expression;
