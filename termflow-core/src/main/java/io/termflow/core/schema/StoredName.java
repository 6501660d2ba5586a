package io.termflow.core.schema;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The permanent name of a subtype or enum constant in stored data, whose {@link String#hashCode} is
 * its tag. Every stored subtype of a sealed interface has one. An enum constant needs one only
 * after it is renamed.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface StoredName {
  String value();
}
