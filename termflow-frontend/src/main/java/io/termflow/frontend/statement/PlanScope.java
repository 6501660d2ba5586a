package io.termflow.frontend.statement;

import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.settings.Settings;
import io.termflow.protocol.model.Relation;
import java.util.List;

/**
 * What a plan has assumed about its session, so that sessions of other roles can share it if they
 * would get the same plan. Privileges on relations are not assumed: each execution checks them.
 *
 * @param roleNames session_user and current_user if the plan depends on them; otherwise empty
 * @param usedSchemas those of its qualified names
 * @param barriers for each plain view that it names, whether that is a security barrier
 * @param isVolatile whether it contains a value that the next execution must compute again
 */
public record PlanScope(
    List<String> searchPath,
    List<String> roleNames,
    List<String> usedSchemas,
    List<Barrier> barriers,
    boolean isVolatile) {
  record Barrier(Relation.PlainView view, boolean isPresent) {}

  boolean isValidFor(CatalogVersion catalog, Settings settings, Authority authority) {
    if (isVolatile
        || !searchPath.equals(settings.getSearchPath(authority))
        || !(roleNames.isEmpty() || roleNames.equals(listRoleNames(settings)))) {
      return false;
    }
    for (String schema : usedSchemas) {
      if (!authority.canUseSchema(schema)) {
        return false;
      }
    }
    for (Barrier barrier : barriers) {
      if (barrier.isPresent() == Privileges.canSelectInputs(authority, catalog, barrier.view())) {
        return false;
      }
    }
    return true;
  }

  static List<String> listRoleNames(Settings settings) {
    return List.of(settings.getSessionRoleName(), settings.getCurrentRoleName());
  }
}
