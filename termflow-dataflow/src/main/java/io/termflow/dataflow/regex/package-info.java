/**
 * Regular expressions with PostgreSQL's syntax and choice of matches.
 *
 * <p>{@link RegexPattern} is a compiled one. {@link RegexParser} reads the syntax, and {@link
 * AutomatonRun} follows all paths through a text at once.
 */
package io.termflow.dataflow.regex;
