package io.termflow.core.schema;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a subtype, an enum constant or an {@link Added} component that the builds before feature
 * version {@link #value} cannot decode. Until that version is active, encoding it fails with {@code
 * 55000}. A component that has its default value is never encoded. Decoding is never restricted.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface Since {
  int value();

  /**
   * Whether a component is omitted instead of refused. Set it only if no result depends on the
   * component, as for a statistic.
   */
  boolean isOptional() default false;
}
