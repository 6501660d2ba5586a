/**
 * Parses SQL text into syntax trees.
 *
 * <p>{@link SqlParser} is the entry point. {@link CharacterScanner} finds the tokens, and {@link
 * StatementBuilder} converts the grammar's parse tree.
 */
package io.termflow.sql.parser;
