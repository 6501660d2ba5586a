package io.termflow.core.codec;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.core.schema.StoredName;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Interprets {@link StoredName}, {@link Added} and {@link Since}. */
public final class SchemaAnnotations {
  private SchemaAnnotations() {}

  /** A subtype that is only sent in messages has no annotation, and uses its simple name. */
  public static String getStoredName(Class<?> subtype) {
    return getStoredName(subtype, subtype.getSimpleName());
  }

  public static String getStoredName(Enum<?> constant) {
    return getStoredName(getField(constant), constant.name());
  }

  /** Returns the feature version of a subtype or component, or 0 if every version has it. */
  public static int getSinceVersion(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? 0 : since.value();
  }

  public static int getSinceVersion(Enum<?> constant) {
    return getSinceVersion(getField(constant));
  }

  private static AnnotatedElement getField(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException failure) {
      throw TermflowException.from(failure);
    }
  }

  private static String getStoredName(AnnotatedElement element, String javaName) {
    StoredName name = element.getAnnotation(StoredName.class);
    return name == null ? javaName : name.value();
  }

  /** Returns the value of {@code component} in a record whose encoding lacks it. */
  public static @Nullable Object getDefaultValue(RecordComponent component) {
    Added added = component.getAnnotation(Added.class);
    Class<?> type = component.getType();
    if (added == null) {
      return null;
    } else if (!added.value().isEmpty()) {
      return parseValue(type, added.value());
    } else if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    } else if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), 0);
    } else if (type == List.class) {
      return List.of();
    }
    return type == Map.class ? Map.of() : null;
  }

  private static Object parseValue(Class<?> type, String text) {
    if (type.isEnum()) {
      return Arrays.stream(requireNonNull(type.getEnumConstants()))
          .filter(constant -> getStoredName((Enum<?>) constant).equals(text))
          .findFirst()
          .orElseThrow(() -> new IllegalArgumentException(type + " has no constant " + text));
    }
    return switch (type.getName()) {
      case "boolean" -> Boolean.parseBoolean(text);
      case "int" -> Integer.parseInt(text);
      case "long" -> Long.parseLong(text);
      case "double" -> Double.parseDouble(text);
      case "java.lang.String" -> text;
      default -> throw new IllegalArgumentException(type + " cannot have the default " + text);
    };
  }
}
