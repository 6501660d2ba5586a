package io.termflow.frontend.security;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.privilege.Requirement;
import io.termflow.frontend.settings.Settings;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.binder.Binding;
import io.termflow.sql.binder.BoundStatement;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one list of the privileges that each bound statement needs. */
public final class Privileges {

  private Privileges() {}

  /** Returns null if the role was dropped or disabled after it logged in. */
  public static @Nullable SqlRole findCurrentRole(SqlRole login, CatalogVersion catalog) {
    SqlRole role = catalog.getAccess().findRole(login.name());
    return role != null && role.id() == login.id() && role.canLogin() ? role : null;
  }

  /** Fails with 42501 if the role was dropped or disabled after it logged in. */
  public static void checkLogin(SqlRole login, CatalogVersion catalog) {
    if (findCurrentRole(login, catalog) == null) {
      throw new TermflowException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: role \"" + login.name() + "\" was dropped or set to NOLOGIN");
    }
  }

  /** Returns the authority of current_user. Fails unless the session may still act as that role. */
  public static Authority getAuthority(Settings settings, CatalogVersion catalog) {
    return getAuthority(settings, catalog, /* recorder= */ null);
  }

  /** {@code recorder} receives what allows these checks, and the later ones of the result. */
  static Authority getAuthority(
      Settings settings, CatalogVersion catalog, @Nullable Consumer<Requirement> recorder) {
    checkLogin(settings.getLoginRole(), catalog.getCommitted());
    String loginName = settings.getLoginRole().name();
    String sessionName = settings.getSessionRoleName();
    String currentName = settings.getCurrentRoleName();
    if (!sessionName.equals(loginName)) {
      catalog
          .getAuthority(loginName)
          .withRecorder(recorder)
          .checkAdministrator("to set session authorization");
    }
    if (!currentName.equals(sessionName)) {
      catalog.getAuthority(sessionName).withRecorder(recorder).checkMemberOf(currentName);
    }
    if (!currentName.equals(loginName)) {
      catalog.getAccess().getRole(currentName);
    }
    return catalog.getAuthority(currentName).withRecorder(recorder);
  }

  /** Returns whether {@code statement} changes nothing. */
  static boolean isRead(BoundStatement statement) {
    return switch (statement) {
      case BoundStatement.Query _,
          BoundStatement.CopyTo _,
          BoundStatement.Explain _,
          BoundStatement.ExplainView _,
          BoundStatement.Subscribe _,
          BoundStatement.Skipped _ ->
          true;
      default -> false;
    };
  }

  /** Fails with 42501 unless {@code authority} may run the statement, bound to {@code catalog}. */
  public static void checkStatement(Authority authority, CatalogVersion catalog, Binding binding) {
    switch (binding.statement()) {
      case BoundStatement.Query _,
          BoundStatement.CopyTo _,
          BoundStatement.Explain _,
          BoundStatement.Skipped _ -> {}
      case BoundStatement.Insert _,
          BoundStatement.Update _,
          BoundStatement.Delete _,
          BoundStatement.CopyFrom _ -> {
        TableWrite write = requireNonNull(findWrite(binding.statement()));
        authority.checkPrivileges(write.table(), write.privileges());
      }
      case BoundStatement.Subscribe subscribe -> checkRead(authority, catalog, subscribe.view());
      case BoundStatement.ExplainView explain -> checkRead(authority, catalog, explain.view());
      // As in PostgreSQL, the inputs of a plain view are checked at each use.
      case BoundStatement.CreatePlainView create -> {
        checkCreation(authority, create.view().getSchemaName(), create.replaced());
        return;
      }
      default -> checkDefinition(authority, catalog, binding.statement());
    }
    for (Relation relation : binding.readRelations()) {
      checkRead(authority, catalog, relation);
    }
  }

  /** {@code privileges} is the mask that a write to {@code table} needs, apart from SELECT. */
  public record TableWrite(Relation.Table table, int privileges) {}

  /** Returns null unless {@code statement} writes rows. */
  public static @Nullable TableWrite findWrite(BoundStatement statement) {
    return switch (statement) {
      case BoundStatement.Insert insert ->
          new TableWrite(
              insert.table(),
              Privilege.INSERT.getMask()
                  | (insert.onConflict() == null || insert.onConflict().newValues().isEmpty()
                      ? 0
                      : Privilege.UPDATE.getMask()));
      case BoundStatement.CopyFrom copy -> new TableWrite(copy.table(), Privilege.INSERT.getMask());
      case BoundStatement.Update update ->
          new TableWrite(update.table(), Privilege.UPDATE.getMask());
      case BoundStatement.Delete delete ->
          new TableWrite(delete.table(), Privilege.DELETE.getMask());
      default -> null;
    };
  }

  /**
   * A statement that is not listed needs an administrator. So does a connector, which uses the
   * server's network and secrets.
   */
  private static void checkDefinition(
      Authority authority, CatalogVersion catalog, BoundStatement statement) {
    switch (statement) {
      case BoundStatement.CreateTable create when create.table().kafka() == null ->
          checkCreation(authority, create.table().getSchemaName(), null);
      case BoundStatement.CreateView create ->
          checkCreation(authority, create.access().schema(), create.replaced());
      case BoundStatement.DropRelations drop ->
          drop.relations().stream()
              .filter(
                  relation ->
                      !(catalog.getAccess().findSchema(relation.getSchemaName())
                              instanceof Schema schema
                          && authority.isOwner(schema.acl())))
              .forEach(authority::checkOwner);
      case BoundStatement.AlterSchema alter -> {
        Relation original = catalog.getRelation(alter.relation().id());
        authority.checkOwner(original);
        if (!original.name().equals(alter.relation().name())
            || alter.commandTag().equals("CREATE INDEX")) {
          checkCreation(authority, original.getSchemaName(), null);
        }
      }
      case BoundStatement.SetComment set ->
          authority.checkOwner(catalog.getRelation(set.comment().relationId()));
      case BoundStatement.SetPartitionCount alter -> authority.checkOwner(alter.table());
      case BoundStatement.SetRetention alter -> authority.checkOwner(alter.table());
      case BoundStatement.ResumeTable resume -> authority.checkOwner(resume.table());
      case BoundStatement.SetParallelism alter -> authority.checkOwner(alter.view());
      case BoundStatement.SetErrorPolicy alter -> authority.checkOwner(alter.view());
      case BoundStatement.RetainChanges alter -> authority.checkOwner(alter.view());
      case BoundStatement.ResetView reset -> authority.checkOwner(reset.view());
      default -> authority.checkAdministrator("to run this statement");
    }
  }

  private static void checkCreation(
      Authority authority, String schema, @Nullable Relation replaced) {
    authority.checkSchemaPrivilege(schema, Privilege.CREATE);
    if (replaced != null) {
      authority.checkOwner(replaced);
    }
  }

  /**
   * A view also needs its owner's SELECT on its inputs. For a materialized view, that ends the flow
   * of new rows to a role whose privilege was revoked.
   */
  public static void checkRead(Authority authority, CatalogVersion catalog, Relation relation) {
    authority.checkPrivileges(relation, Privilege.SELECT.getMask());
    if (relation instanceof Relation.Table
        || (relation instanceof Relation.View && authority.readsAllData())
        || catalog.getAuthorizedViewIds().contains(relation.id())) {
      return;
    }
    checkInputs(catalog, relation);
  }

  /** Like {@link #checkRead}, for a view whose schema no binding has just checked. */
  public static void checkViewRead(
      Authority authority, CatalogVersion catalog, Relation.View view) {
    if (!authority.isAdministrator() && !authority.canUseSchema(view.getSchemaName())) {
      authority.checkSchemaPrivilege(view.getSchemaName(), Privilege.USAGE);
    }
    checkRead(authority, catalog, view);
  }

  /** Fails with 42501 unless the owner of {@code view} may read the relations that it names. */
  static void checkInputs(CatalogVersion catalog, Relation view) {
    Authority owner = catalog.getOwnerAuthority(view.getAccess().acl());
    for (long inputId : view.listNamedInputIds()) {
      if (findInput(catalog, inputId) instanceof Relation input) {
        checkRead(owner, catalog, input);
      }
    }
    catalog.getAuthorizedViewIds().add(view.id());
  }

  /** A transaction's catalog can have a pinned view, with its inputs, in place of a later one. */
  static @Nullable Relation findInput(CatalogVersion catalog, long inputId) {
    Relation input = catalog.findRelation(inputId);
    return input != null ? input : catalog.getCommitted().findRelation(inputId);
  }

  /** Returns whether {@code authority} can itself read every relation that {@code view} uses. */
  public static boolean canSelectInputs(
      Authority authority, CatalogVersion catalog, Relation view) {
    return authority.readsAllData()
        || view.listDependencyIds().stream()
            .allMatch(
                id -> findInput(catalog, id) instanceof Relation input && authority.canRead(input));
  }

  /**
   * Returns whether no other role can revoke its access to the relations that {@code view} uses.
   */
  public static boolean ownsInputs(Authority authority, CatalogVersion catalog, Relation view) {
    return authority.isAdministrator()
        || (canSelectInputs(authority, catalog, view)
            && view.listDependencyIds().stream()
                .allMatch(
                    id ->
                        findInput(catalog, id) instanceof Relation input
                            && authority.isOwner(input.getAccess().acl())));
  }
}
