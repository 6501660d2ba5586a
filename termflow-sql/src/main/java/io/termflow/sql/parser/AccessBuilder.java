package io.termflow.sql.parser;

import static io.termflow.sql.parser.NameBuilder.buildName;
import static io.termflow.sql.parser.NameBuilder.buildNames;
import static io.termflow.sql.parser.NameBuilder.buildOptionalName;
import static io.termflow.sql.parser.NameBuilder.buildQualifiedName;
import static io.termflow.sql.parser.NameBuilder.hasText;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.sql.ast.AccessStatement;
import io.termflow.sql.ast.AccessStatement.ChangeMembership;
import io.termflow.sql.ast.AccessStatement.PrivilegeChange;
import io.termflow.sql.ast.AccessStatement.RoleName;
import io.termflow.sql.ast.AccessStatement.RoleOptions;
import io.termflow.sql.ast.FunctionReference;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.RelationKind;
import io.termflow.sql.grammar.PostgresParser.AccessStatementContext;
import io.termflow.sql.grammar.PostgresParser.AlterDefaultPrivilegesContext;
import io.termflow.sql.grammar.PostgresParser.AlterFunctionAccessContext;
import io.termflow.sql.grammar.PostgresParser.AlterRelationAccessContext;
import io.termflow.sql.grammar.PostgresParser.AlterRoleContext;
import io.termflow.sql.grammar.PostgresParser.AlterRoleSettingContext;
import io.termflow.sql.grammar.PostgresParser.AlterSchemaEntryContext;
import io.termflow.sql.grammar.PostgresParser.ChangePrivilegesContext;
import io.termflow.sql.grammar.PostgresParser.CreateRoleContext;
import io.termflow.sql.grammar.PostgresParser.CreateSchemaContext;
import io.termflow.sql.grammar.PostgresParser.DropBehaviorContext;
import io.termflow.sql.grammar.PostgresParser.DropOwnedContext;
import io.termflow.sql.grammar.PostgresParser.DropRolesContext;
import io.termflow.sql.grammar.PostgresParser.DropSchemasContext;
import io.termflow.sql.grammar.PostgresParser.GrantRolesContext;
import io.termflow.sql.grammar.PostgresParser.GrantedByContext;
import io.termflow.sql.grammar.PostgresParser.PrivilegeChangeContext;
import io.termflow.sql.grammar.PostgresParser.PrivilegeContext;
import io.termflow.sql.grammar.PostgresParser.PrivilegeTargetContext;
import io.termflow.sql.grammar.PostgresParser.ReassignOwnedContext;
import io.termflow.sql.grammar.PostgresParser.RevokeRolesContext;
import io.termflow.sql.grammar.PostgresParser.RoleMembersContext;
import io.termflow.sql.grammar.PostgresParser.RoleNameContext;
import io.termflow.sql.grammar.PostgresParser.RoleNamesContext;
import io.termflow.sql.grammar.PostgresParser.RoleOptionContext;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts the parse trees of the statements on roles, schemas and privileges. */
final class AccessBuilder {
  private AccessBuilder() {}

  static AccessStatement buildStatement(AccessStatementContext context) {
    return switch (context) {
      case CreateRoleContext create ->
          new AccessStatement.CreateRole(
              buildName(create.identifier()),
              buildRoleOptions(create.roleOption(), create.user == null ? null : true),
              create.roleMembers().stream()
                  .map(members -> buildMembership(buildName(create.identifier()), members))
                  .toList());
      case AlterRoleContext alter ->
          new AccessStatement.AlterRole(
              buildRole(alter.roleName()), buildRoleOptions(alter.roleOption(), null));
      case AlterRoleSettingContext alter -> {
        String name =
            alter.timeZone != null
                ? "timezone"
                : UtilityBuilder.buildVariableName(
                    alter.variableName() != null ? alter.variableName() : alter.qualifiedName());
        yield new AccessStatement.AlterRoleSetting(
            buildRole(alter.roleName()),
            buildOptionalName(alter.identifier()),
            name,
            alter.optionValue().isEmpty()
                ? null
                : UtilityBuilder.buildValue(name, alter.optionValue()));
      }
      case DropRolesContext drop ->
          new AccessStatement.DropRoles(buildNames(drop.identifier()), drop.ifExists() != null);
      case GrantRolesContext grant ->
          new ChangeMembership(
              true,
              buildRoles(grant.roleNames(0)),
              buildRoles(grant.roleNames(1)),
              grant.admin != null,
              buildGrantor(grant.grantedBy()));
      case RevokeRolesContext revoke ->
          new ChangeMembership(
              false,
              buildRoles(revoke.roleNames(0)),
              buildRoles(revoke.roleNames(1)),
              revoke.admin != null,
              buildGrantor(revoke.grantedBy()));
      case ChangePrivilegesContext change -> buildChangePrivileges(change.privilegeChange());
      case AlterDefaultPrivilegesContext alter -> buildDefaultPrivileges(alter);
      case CreateSchemaContext create ->
          new AccessStatement.CreateSchema(
              buildOptionalName(create.identifier()),
              create.roleName() == null ? null : buildRole(create.roleName()),
              create.ifNotExists() != null);
      case AlterSchemaEntryContext alter ->
          alter.roleName() == null
              ? new AccessStatement.RenameSchema(
                  buildName(alter.identifier(0)), buildName(alter.identifier(1)))
              : new AccessStatement.SetSchemaOwner(
                  buildName(alter.identifier(0)), buildRole(alter.roleName()));
      case DropSchemasContext drop ->
          new AccessStatement.DropSchemas(
              buildNames(drop.identifier()),
              drop.ifExists() != null,
              isCascade(drop.dropBehavior()));
      case AlterRelationAccessContext alter -> {
        var target =
            new AccessStatement.RelationTarget(
                buildQualifiedName(alter.qualifiedName()),
                StatementBuilder.buildKind(alter.relationKind()),
                alter.ifExists() != null,
                null);
        yield alter.roleName() == null
            ? new AccessStatement.SetRelationSchema(target, buildName(alter.identifier()))
            : new AccessStatement.SetRelationOwner(target, buildRole(alter.roleName()));
      }
      case AlterFunctionAccessContext alter -> {
        FunctionReference function = FunctionBuilder.buildReference(alter.functionReference());
        var target =
            new AccessStatement.RelationTarget(
                function.name(),
                RelationKind.FUNCTION,
                /* isIfExists= */ false,
                function.parameterTypes());
        yield alter.roleName() == null
            ? new AccessStatement.SetRelationSchema(target, buildName(alter.identifier()))
            : new AccessStatement.SetRelationOwner(target, buildRole(alter.roleName()));
      }
      case ReassignOwnedContext reassign ->
          new AccessStatement.ReassignOwned(
              buildRoles(reassign.roleNames()), buildRole(reassign.roleName()));
      case DropOwnedContext drop ->
          new AccessStatement.DropOwned(
              buildRoles(drop.roleNames()), isCascade(drop.dropBehavior()));
      default -> throw ExpressionBuilder.createUnexpected(context);
    };
  }

  private static AccessStatement buildChangePrivileges(PrivilegeChangeContext context) {
    PrivilegeTargetContext target = context.privilegeTarget();
    if (!target.functionReference().isEmpty()) {
      return new AccessStatement.ChangeFunctionPrivileges(
          buildChange(context, ObjectKind.FUNCTION),
          target.functionReference().stream().map(FunctionBuilder::buildReference).toList());
    }
    String word = target.label() == null ? "table" : buildName(target.label());
    ObjectKind kind =
        switch (target.all == null ? word : "all " + word) {
          case "table", "all tables" -> ObjectKind.TABLE;
          case "schema" -> ObjectKind.SCHEMA;
          case "database" -> ObjectKind.DATABASE;
          case "all functions", "all routines" -> ObjectKind.FUNCTION;
          case "all sequences", "all procedures" -> null;
          default ->
              throw TermflowException.createUnsupported(
                  "a privilege on " + word.toUpperCase(Locale.ROOT));
        };
    List<QualifiedName> names =
        target.qualifiedName().stream().map(NameBuilder::buildQualifiedName).toList();
    for (QualifiedName name : names) {
      if (name.getQualifier() != null && (target.all != null || kind != ObjectKind.TABLE)) {
        throw new TermflowException(
            SqlState.SYNTAX_ERROR, "improper qualified name (too many dotted names): " + name);
      }
    }
    return new AccessStatement.ChangePrivileges(
        buildChange(context, kind), kind, target.all != null, names);
  }

  private static AccessStatement buildDefaultPrivileges(AlterDefaultPrivilegesContext context) {
    String word = context.privilegeChange().privilegeTarget().getText();
    ObjectKind kind =
        switch (word) {
          case "tables" -> ObjectKind.TABLE;
          case "schemas" -> ObjectKind.SCHEMA;
          case "functions", "routines" -> ObjectKind.FUNCTION;
          case "sequences" -> null;
          default ->
              throw TermflowException.createUnsupported(
                  "a default privilege on " + word.toUpperCase(Locale.ROOT));
        };
    return new AccessStatement.AlterDefaultPrivileges(
        context.roleNames().stream().flatMap(names -> buildRoles(names).stream()).toList(),
        buildNames(context.identifier()),
        buildChange(context.privilegeChange(), kind),
        kind);
  }

  private static PrivilegeChange buildChange(
      PrivilegeChangeContext context, @Nullable ObjectKind kind) {
    int mask = 0;
    for (PrivilegeContext word :
        kind == null ? List.<PrivilegeContext>of() : context.privileges().privilege()) {
      Privilege privilege = Privilege.findPrivilege(buildName(word));
      if (privilege == null) {
        throw new TermflowException(
            SqlState.SYNTAX_ERROR, "unrecognized privilege type \"" + buildName(word) + "\"");
      }
      mask |= privilege.getMask();
    }
    return new PrivilegeChange(
        context.grant != null,
        mask,
        context.grantOption != null,
        buildRoles(context.roleNames()),
        buildGrantor(context.grantedBy()),
        isCascade(context.dropBehavior()));
  }

  private static ChangeMembership buildMembership(String newRole, RoleMembersContext context) {
    List<RoleName> created = List.of(new RoleName(newRole, false));
    List<RoleName> others = buildRoles(context.roleNames());
    return hasText(context.kind, "in")
        ? new ChangeMembership(true, others, created, false, null)
        : new ChangeMembership(true, created, others, hasText(context.kind, "admin"), null);
  }

  private static RoleName buildRole(RoleNameContext context) {
    return new RoleName(buildName(context), context.keyword != null);
  }

  private static List<RoleName> buildRoles(RoleNamesContext context) {
    return context.roleName().stream().map(AccessBuilder::buildRole).toList();
  }

  private static @Nullable RoleName buildGrantor(@Nullable GrantedByContext context) {
    return context == null ? null : buildRole(context.roleName());
  }

  private static boolean isCascade(@Nullable DropBehaviorContext context) {
    return context != null && context.cascade != null;
  }

  private static RoleOptions buildRoleOptions(
      List<RoleOptionContext> options, @Nullable Boolean defaultLogin) {
    String password = null;
    AccessLevel level = null;
    Boolean canLogin = defaultLogin;
    Boolean isNoInherit = null;
    Boolean canCreateRoles = null;
    Integer connectionLimit = null;
    for (RoleOptionContext option : options) {
      if (option.password != null) {
        password = option.STRING() == null ? "" : option.STRING().getText();
        continue;
      }
      String name = buildName(option);
      switch (name) {
        case "administrator", "superuser" -> level = selectLevel(level, AccessLevel.ADMINISTRATOR);
        case "writer" -> level = selectLevel(level, AccessLevel.WRITER);
        case "readonly" -> level = selectLevel(level, AccessLevel.READ_ONLY);
        case "nosuperuser" -> level = selectLevel(level, AccessLevel.REGULAR);
        case "login", "nologin" -> canLogin = name.equals("login");
        case "inherit", "noinherit" -> isNoInherit = name.equals("noinherit");
        case "createrole", "nocreaterole" -> canCreateRoles = name.equals("createrole");
        case "connection" -> connectionLimit = buildConnectionLimit(option);
        case "nocreatedb", "noreplication", "nobypassrls" -> {}
        default ->
            throw TermflowException.createUnsupported(
                "role option " + name.toUpperCase(Locale.ROOT));
      }
    }
    return new RoleOptions(password, level, canLogin, isNoInherit, canCreateRoles, connectionLimit);
  }

  private static int buildConnectionLimit(RoleOptionContext option) {
    int limit = (int) NameBuilder.parseInteger(option.limitValue.getText(), Integer.MAX_VALUE);
    if (option.minus != null && limit > 1) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: " + -limit);
    }
    return option.minus == null ? limit : -limit;
  }

  /** NOSUPERUSER agrees with READONLY and WRITER. */
  private static AccessLevel selectLevel(@Nullable AccessLevel previous, AccessLevel level) {
    if (previous == null || previous == level) {
      return level;
    }
    Set<AccessLevel> levels = EnumSet.of(previous, level);
    if (!levels.contains(AccessLevel.REGULAR) || levels.contains(AccessLevel.ADMINISTRATOR)) {
      throw new TermflowException(
          SqlState.SYNTAX_ERROR,
          "conflicting role options: "
              + previous.getDisplayName()
              + " and "
              + level.getDisplayName());
    }
    return level == AccessLevel.REGULAR ? previous : level;
  }
}
