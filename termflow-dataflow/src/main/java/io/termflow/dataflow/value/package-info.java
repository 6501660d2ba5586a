/**
 * The representations, text formats and order of SQL values.
 *
 * <p>{@link ValueFormat} parses and formats the values of a type. {@link Numerics}, {@link
 * DateTimes} and {@link Json} cover the main representations.
 */
package io.termflow.dataflow.value;
