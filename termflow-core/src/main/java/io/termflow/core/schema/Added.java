package io.termflow.core.schema;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component that was appended to a stored record after the record's first release.
 *
 * <p>Where stored data lacks the component, {@code RecordCodec} passes its default to the
 * constructor: {@link #value} if given; otherwise false, zero, an empty list, map or array, or
 * null.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Added {
  /** The default of a boolean, number, string or enum component that is not nullable. */
  String value() default "";
}
