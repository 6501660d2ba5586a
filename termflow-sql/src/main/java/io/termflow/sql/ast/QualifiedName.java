package io.termflow.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A name of one or more parts, each already folded to lower case unless it was quoted. */
public record QualifiedName(List<String> parts) {
  /** Parses the text of a regclass constant. */
  public static QualifiedName parseConstant(String text) {
    return new QualifiedName(List.of(text.replace("\"", "").split("\\.", 2)));
  }

  public static QualifiedName of(String... parts) {
    return new QualifiedName(List.of(parts));
  }

  /** Returns the last part. */
  public String getName() {
    return parts.getLast();
  }

  /** Returns the part before the last: the schema of a relation, or the relation of a column. */
  public @Nullable String getQualifier() {
    return parts.size() < 2 ? null : parts.get(parts.size() - 2);
  }

  @Override
  public String toString() {
    return String.join(".", parts);
  }
}
