"""Random scripts of schemas, roles and grants have the same outcomes and effects as in PostgreSQL."""

import random
import re
from collections.abc import Iterator

import psycopg
import pytest

from support.servers import drop_schemas_and_roles

ROLES = ["ann", "bob", "cy", "dee", "eve"]
SCHEMAS = ["public", "sales", "ann", "ops"]
PATH_ELEMENTS = [*SCHEMAS, '"$user"']
TABLES = ["t", "u"]
VIEWS = ["v", "w"]
TABLE_PRIVILEGES = ["SELECT", "SELECT", "INSERT", "UPDATE", "DELETE", "SELECT, INSERT", "UPDATE, SELECT", "ALL"]
STATEMENT_COUNT = 400

STATE_QUERIES = [
    """SELECT nspname, pg_get_userbyid(nspowner), nspacl::text[] FROM pg_namespace
       WHERE nspname !~ '^pg_|information_schema|termflow'""",
    """SELECT nspname, relname, pg_get_userbyid(relowner), relacl::text[]
       FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
       WHERE nspname !~ '^pg_|information_schema|termflow' AND relkind <> 'i'""",
    """SELECT pg_get_userbyid(defaclrole), nspname, defaclobjtype::text, defaclacl::text[]
       FROM pg_default_acl LEFT JOIN pg_namespace n ON n.oid = defaclnamespace""",
    """SELECT pg_get_userbyid(roleid), rolname, admin_option FROM pg_auth_members JOIN pg_roles r ON r.oid = member
       WHERE rolname !~ '^pg_'""",
    "SELECT rolname, rolsuper, rolinherit, rolcreaterole FROM pg_roles WHERE rolname !~ '^pg_|termflow'",
    """SELECT rolname, nspname, relname, name, has_table_privilege(rolname, c.oid, name)
       FROM pg_roles, pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
         (VALUES ('SELECT'), ('insert'), ('UPDATE WITH GRANT OPTION')) privileges (name)
       WHERE rolname !~ '^pg_' AND nspname !~ '^pg_|information_schema|termflow' AND relkind <> 'i'""",
    """SELECT rolname, nspname, has_schema_privilege(r.oid, nspname, 'USAGE'),
         has_schema_privilege(rolname, n.oid, 'CREATE'), has_database_privilege(rolname, 'termflow', 'CREATE')
       FROM pg_roles r, pg_namespace n WHERE rolname !~ '^pg_' AND nspname !~ '^pg_|information_schema|termflow'""",
    """SELECT a.rolname, b.rolname, pg_has_role(a.oid, b.oid, 'USAGE'), pg_has_role(a.rolname, b.rolname, 'MEMBER'),
         pg_has_role(a.oid, b.rolname, 'MEMBER WITH ADMIN OPTION')
       FROM pg_roles a, pg_roles b WHERE a.rolname !~ '^pg_' AND b.rolname !~ '^pg_'""",
]


class ScriptGenerator:
    """Most statements name objects that exist, so that their privileges decide the outcome."""

    def __init__(self, seed: int, postgres: psycopg.Connection) -> None:
        self.random = random.Random(seed)
        self.postgres = postgres
        self.next_key = 0

    def choose(self, *choices: str) -> str:
        return self.random.choice(choices)

    def choose_name(self, local_names: list[str]) -> str:
        return self.choose("", *[f"{schema}." for schema in SCHEMAS]) + self.choose(*local_names)

    def choose_relation(self, local_names: list[str]) -> str:
        query = """SELECT nspname || '.' || relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
                   WHERE relname = ANY(%s) ORDER BY 1"""
        names = [name for (name,) in self.postgres.execute(query, [local_names])]
        if not names or self.random.random() < 0.1:
            return self.choose_name(local_names)
        name = self.choose(*names)
        return self.choose(name, name, name, name.split(".")[1])

    def create_grant(self, privileges: str, target: str) -> str:
        grantees = ", ".join(self.random.sample([*ROLES, *ROLES, "PUBLIC"], self.random.randint(1, 2)))
        if self.random.random() < 0.7:
            return f"GRANT {privileges} ON {target} TO {grantees}{self.choose('', ' WITH GRANT OPTION')}"
        option = self.choose("", "", "GRANT OPTION FOR ")
        return f"REVOKE {option}{privileges} ON {target} FROM {grantees}{self.choose('', ' CASCADE')}"

    def create_statement(self) -> str:
        role, other_role, schema = self.choose(*ROLES), self.choose(*ROLES), self.choose(*SCHEMAS)
        table, relation = self.choose_relation(TABLES), self.choose_relation(TABLES + VIEWS)
        view = self.choose_relation(VIEWS)
        group = self.choose(*ROLES, *ROLES, "pg_read_all_data", "pg_write_all_data")
        cascade = self.choose("", " CASCADE")
        default_scope = self.choose("", f"FOR ROLE {role} ") + self.choose("", f"IN SCHEMA {schema} ")
        alter_defaults = f"ALTER DEFAULT PRIVILEGES {default_scope}"
        conflict_action = self.choose("NOTHING", "UPDATE SET n = 2")
        self.next_key += 1
        key = self.next_key
        weighted_statements = [
            (14, self.create_grant(self.choose(*TABLE_PRIVILEGES), relation)),
            (2, self.create_grant(self.choose(*TABLE_PRIVILEGES), f"ALL TABLES IN SCHEMA {schema}")),
            (10, self.create_grant(self.choose("USAGE", "USAGE", "CREATE", "ALL"), f"SCHEMA {schema}")),
            (2, self.create_grant("CREATE", "DATABASE termflow").replace(" WITH GRANT OPTION", "")),
            (
                3,
                f"{alter_defaults}{self.create_grant(self.choose(*TABLE_PRIVILEGES), 'TABLES')}",
            ),
            (1, f"{alter_defaults}{self.create_grant('USAGE', 'SCHEMAS')}"),
            (3, f"GRANT {group} TO {role}{self.choose('', ' WITH ADMIN OPTION')}"),
            (3, f"REVOKE {self.choose('', '', 'ADMIN OPTION FOR ')}{group} FROM {role}"),
            (2, f"CREATE ROLE {role}{self.choose('', ' NOINHERIT', f' IN ROLE {group}', f' ADMIN {other_role}')}"),
            (2, f"ALTER ROLE {role} {self.choose('INHERIT', 'NOINHERIT', 'CREATEROLE', 'NOCREATEROLE')}"),
            (1, f"DROP ROLE {role}"),
            (4, f"CREATE SCHEMA {schema}{self.choose('', f' AUTHORIZATION {role}')}"),
            (1, f"ALTER SCHEMA {schema} OWNER TO {role}"),
            (2, f"ALTER SCHEMA {schema} RENAME TO {self.choose(*SCHEMAS)}"),
            (1, f"DROP SCHEMA {schema}{cascade}"),
            (1, f"REASSIGN OWNED BY {role} TO {other_role}"),
            (1, f"DROP OWNED BY {role}{cascade}"),
            (7, f"CREATE TABLE {self.choose_name(TABLES)} (id int PRIMARY KEY, n int)"),
            (7, f"CREATE VIEW {self.choose_name(VIEWS)} AS SELECT id, n FROM {relation} WHERE id % 5 <> {key % 5}"),
            (3, f"ALTER TABLE {relation} OWNER TO {role}"),
            (2, f"ALTER TABLE {view} SET SCHEMA {schema}"),
            (2, f"ALTER TABLE {table} SET SCHEMA {schema}"),
            (1, f"ALTER TABLE {view} RENAME TO {'v' if view.endswith('w') else 'w'}"),
            (1, f"DROP TABLE {table}{cascade}"),
            (1, f"DROP VIEW {view}{cascade}"),
            (1, f"COMMENT ON TABLE {table} IS 'text'"),
            (16, f"SELECT id, n FROM {relation} ORDER BY id"),
            (
                5,
                f"INSERT INTO {table} VALUES ({key}, 1)"
                + self.choose("", "", " RETURNING n", " ON CONFLICT DO NOTHING"),
            ),
            (
                2,
                f"INSERT INTO {table} VALUES ({key}, 1) ON CONFLICT (id) DO {conflict_action}",
            ),
            (3, f"UPDATE {table} SET n = {self.choose('3', 'n + 1')}{self.choose('', ' WHERE id > 5')}"),
            (2, f"DELETE FROM {table} WHERE {self.choose('false', 'id % 7 = 0')}"),
            (2, f"SET search_path = {', '.join(self.random.sample(PATH_ELEMENTS, 3))}"),
            (1, "SELECT current_user, current_schema, current_schemas(false)::text[]"),
            (
                2,
                "SELECT relname, pg_get_userbyid(relowner) FROM pg_class"
                " WHERE length(relname) = 1 AND pg_table_is_visible(oid) ORDER BY 1",
            ),
        ]
        weights, statements = zip(*weighted_statements, strict=True)
        return str(self.random.choices(statements, weights)[0])

    def generate_script(self) -> Iterator[tuple[str, str]]:
        """Yields each statement with the role that runs it."""
        for _ in range(STATEMENT_COUNT):
            roles = [name for (name,) in self.postgres.execute("SELECT rolname FROM pg_roles") if name in ROLES]
            role = self.choose("NONE", *(self.choose("NONE", *sorted(roles)) for _ in range(2)))
            statement = self.create_statement()
            if role == "NONE" or not self.needs_implicit_privilege(role, statement):
                yield role, statement

    def needs_implicit_privilege(self, role: str, statement: str) -> bool:
        """PostgreSQL needs USAGE to add a key's index, and a privilege on the columns to revoke theirs."""
        if match := re.match(r"CREATE TABLE (\w+)\.", statement):
            query = """SELECT FROM pg_namespace WHERE nspname = %(schema)s
                       AND has_schema_privilege(%(role)s, oid, 'CREATE')
                       AND NOT has_schema_privilege(%(role)s, oid, 'USAGE')"""
            return self.postgres.execute(query, {"schema": match[1], "role": role}).rowcount > 0
        query = """SELECT FROM pg_class WHERE relname = ANY(%(names)s)
                   AND NOT has_any_column_privilege(%(role)s, oid, 'SELECT, INSERT, UPDATE, REFERENCES')
                   AND has_table_privilege(%(role)s, oid, 'DELETE, TRUNCATE, TRIGGER')"""
        is_revoke = statement.startswith(("REVOKE", "DROP OWNED"))
        return is_revoke and self.postgres.execute(query, {"names": TABLES + VIEWS, "role": role}).rowcount > 0


def run_statement(connection: psycopg.Connection, role: str, statement: str) -> object:
    """Returns the SQLSTATE of the error, or the tag, rows and warnings."""
    warnings: list[str | None] = []

    def collect_warning(notice: psycopg.errors.Diagnostic) -> None:
        if notice.severity == "WARNING":
            warnings.append(notice.sqlstate)

    connection.execute(f"SET ROLE {role}")
    connection.add_notice_handler(collect_warning)
    try:
        cursor = connection.execute(statement)
        return cursor.statusmessage, cursor.fetchall() if cursor.description else None, sorted(set(map(str, warnings)))
    except psycopg.Error as error:
        # The first error of a statement on many objects depends on their order.
        return "error" if re.search("ALL TABLES|OWNED", statement) else error.sqlstate
    finally:
        connection.remove_notice_handler(collect_warning)
        connection.execute("RESET ROLE")


def read_state(connection: psycopg.Connection) -> list[list[str]]:
    """The order of an access control list depends on OIDs."""
    return [
        sorted(
            str([sorted(value) if isinstance(value, list) else value for value in row])
            for row in connection.execute(query)
        )
        for query in STATE_QUERIES
    ]


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 5, 9])
def test_script_equals_postgres(connection, postgres, seed):
    try:
        for client in (connection, postgres):
            client.execute("DROP SCHEMA public; CREATE SCHEMA public; CREATE SCHEMA sales")
            client.execute("; ".join(f"CREATE ROLE {role}" for role in ROLES))
            client.execute("GRANT ALL ON SCHEMA public TO PUBLIC; GRANT USAGE ON SCHEMA sales TO PUBLIC")
        history = []
        for index, (role, statement) in enumerate(ScriptGenerator(seed, postgres).generate_script()):
            expected = run_statement(postgres, role, statement)
            history.append(f"{role}: {statement} -> {expected}")
            assert run_statement(connection, role, statement) == expected, "\n".join(history)
            if index % 10 == 9:
                assert read_state(connection) == read_state(postgres), "\n".join(history)
    finally:
        drop_schemas_and_roles(postgres)
