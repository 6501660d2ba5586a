/**
 * The SQL types.
 *
 * <p>A {@link DataType} is a {@link TypeKind} with its precision and scale.
 */
package io.termflow.core.type;
