/**
 * The syntax trees that the parser creates.
 *
 * <p>Start with {@link StatementNode}, and then read {@link QueryNode} and {@link ExpressionNode}.
 */
package io.termflow.sql.ast;
