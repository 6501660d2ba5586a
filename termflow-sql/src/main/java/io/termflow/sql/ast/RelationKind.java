package io.termflow.sql.ast;

import io.termflow.protocol.model.Relation;
import java.util.Locale;

/** A kind of relation, as a statement names it. */
public enum RelationKind {
  TABLE,
  VIEW,
  MATERIALIZED_VIEW,
  FUNCTION;

  /** Returns the keywords, such as MATERIALIZED VIEW. */
  public String getKeywords() {
    return name().replace('_', ' ');
  }

  public String getDisplayName() {
    return getKeywords().toLowerCase(Locale.ROOT);
  }

  public static RelationKind fromRelation(Relation relation) {
    return switch (relation) {
      case Relation.Table _ -> TABLE;
      case Relation.View _ -> MATERIALIZED_VIEW;
      case Relation.PlainView view -> view.isFunction() ? FUNCTION : VIEW;
    };
  }
}
