package io.termflow.frontend.system;

import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.message.SessionMessage.SessionStatus;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.binder.Catalog;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** pg_stat_activity, with the sessions of all frontends and PostgreSQL's rules of visibility. */
final class ActivityTable {
  static final List<SystemTable> TABLES =
      List.of(
          SystemTable.define(
              "pg_catalog",
              "pg_stat_activity",
              "datid bigint, datname, pid integer, leader_pid integer, usesysid bigint, usename, application_name, client_addr, client_hostname, client_port integer, backend_start timestamptz, xact_start timestamptz, query_start timestamptz, state_change timestamptz, wait_event_type, wait_event, state, backend_xid bigint, backend_xmin bigint, query_id bigint, query, backend_type, node_id",
              ActivityTable::streamRows));

  private ActivityTable() {}

  private static Stream<List<?>> streamRows(SystemSnapshot snapshot) {
    Authority authority = snapshot.getAuthority();
    boolean readsAllSessions =
        authority.hasPredefinedRole(SqlRole.READ_ALL_STATS)
            || authority.hasPredefinedRole(SqlRole.MONITOR);
    Map<Long, SqlRole> rolesById =
        snapshot.getAccess().listRoles().stream()
            .collect(Collectors.toMap(SqlRole::id, role -> role));
    return snapshot
        .streamSessions()
        .map(
            session -> {
              SqlRole role = rolesById.get(session.roleId());
              return describeSession(
                  session,
                  role,
                  readsAllSessions || (role != null && authority.hasPrivilegesOf(role.name())));
            });
  }

  /** {@code role} is null if it was dropped. */
  private static List<?> describeSession(
      SessionStatus session, @Nullable SqlRole role, boolean isVisible) {
    boolean waitsForClient = isVisible && session.state().startsWith("idle");
    return SystemTable.createRow(
        CatalogTables.DATABASE_OID,
        Catalog.DATABASE_NAME,
        session.pid(),
        null,
        role == null ? null : AccessTables.getOid(role),
        role == null ? null : role.name(),
        session.applicationName(),
        isVisible ? session.clientAddress() : null,
        null,
        isVisible ? session.clientPort() : null,
        findTime(session.startMicros(), isVisible),
        findTime(session.transactionStartMicros(), isVisible),
        findTime(session.queryStartMicros(), isVisible),
        findTime(session.stateChangeMicros(), isVisible),
        waitsForClient ? "Client" : null,
        waitsForClient ? "ClientRead" : null,
        isVisible ? session.state() : null,
        null,
        null,
        null,
        isVisible ? session.query() : "<insufficient privilege>",
        isVisible ? session.backendType() : null,
        isVisible ? session.nodeId() : null);
  }

  private static @Nullable Long findTime(long micros, boolean isVisible) {
    return isVisible && micros != 0 ? micros : null;
  }
}
