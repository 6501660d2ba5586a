/**
 * The scalar functions, operators and casts of SQL.
 *
 * <p>{@link FunctionResolver} types a call by PostgreSQL's rules. Classes such as {@link
 * StringFunctions} define each {@link Overload}, whose kernel reads its {@link Arguments}.
 */
package io.termflow.dataflow.function;
