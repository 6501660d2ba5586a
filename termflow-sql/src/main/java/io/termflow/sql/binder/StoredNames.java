package io.termflow.sql.binder;

import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.sql.ast.QualifiedName;
import java.util.List;

/**
 * What the names of relations in the text of a stored view mean.
 *
 * @param dependencyIds the user relations that a name without a binding can mean
 * @param hasTextShifts whether lag and lead of an untyped literal are text, as in release 6d0b823e,
 *     if their default is a varchar or char. Only the view's column types reveal that. System
 *     tables then also have the columns of release 1c89524
 * @param hasStrictInput false if the text keeps the input rules of release 9ed61b1f
 */
record StoredNames(
    String viewName,
    List<InputBinding> bindings,
    List<Long> dependencyIds,
    boolean hasTextShifts,
    boolean hasStrictInput,
    RelationAccess access) {
  /** Returns the schemas in which {@code name} was looked up. */
  List<String> listSchemas(QualifiedName name) {
    return name.getQualifier() != null
        ? List.of(name.getQualifier())
        : access.searchPath().isEmpty() ? Catalog.INITIAL_SEARCH_PATH : access.searchPath();
  }
}
