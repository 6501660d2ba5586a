package io.termflow.sql.ast;

import java.util.List;

/** A type as written; {@code name} is its name in pg_type, such as {@code int4}. */
public record TypeName(String name, List<Integer> modifiers, boolean isArray) {
  public static TypeName of(String name) {
    return new TypeName(name, List.of(), false);
  }
}
