package io.termflow.sql.binder;

import io.termflow.protocol.model.InputBinding;
import java.util.List;

/**
 * What the names of relations in the text of a stored view mean.
 *
 * @param dependencyIds the user relations that a name without a binding can mean
 */
record StoredNames(String viewName, List<InputBinding> bindings, List<Long> dependencyIds) {}
