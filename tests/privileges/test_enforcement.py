"""Privileges apply to every way of reading a row: plans from a cache, subscriptions, system tables and errors."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from psycopg.errors import InsufficientPrivilege

from harness import wait_until

SECRET = "rival-secret"


@pytest.fixture
def shipments(connection: psycopg.Connection) -> None:
    connection.execute(f"""
        CREATE USER acme; CREATE USER rival; CREATE ROLE carriers ROLE acme, rival;
        CREATE TABLE shipments (id int PRIMARY KEY, carrier text, note text, weight int);
        INSERT INTO shipments VALUES (1, 'acme', '10', 1), (2, 'rival', '{SECRET}', 0), (3, 'acme', '30', 3);
        CREATE MATERIALIZED VIEW latest AS SELECT * FROM shipments""")


@pytest.mark.usefixtures("shipments")
def test_new_role_reads_nothing(connect_as):
    acme = connect_as("acme")
    for statement in (
        "TABLE shipments",
        "SELECT count(*) FROM latest WHERE false",
        "EXPLAIN TABLE shipments",
        "EXPLAIN ANALYZE MATERIALIZED VIEW latest",
        "SELECT * FROM termflow.get_epoch('latest')",
        "COPY latest TO STDOUT",
        "COPY (SUBSCRIBE latest) TO STDOUT",
        "COPY shipments FROM STDIN",
        "CREATE TABLE mine (n int)",
        "CREATE SCHEMA mine",
        "DROP TABLE shipments CASCADE",
        "ALTER MATERIALIZED VIEW latest RESET",
        "CALL termflow.rebalance()",
        "TABLE termflow.nodes",
        "TABLE termflow.node_usage",
        "SET ROLE rival",
        "SET SESSION AUTHORIZATION termflow",
    ):
        with pytest.raises(InsufficientPrivilege):
            acme.execute(statement)
    for table in ("termflow.views", "termflow.tasks", "termflow.view_usage"):
        assert acme.execute(f"TABLE {table}").fetchall() == []
    assert acme.execute("SELECT 1 FROM information_schema.columns WHERE table_schema = 'public'").fetchall() == []
    for options in ("-c role=termflow", "-c session_authorization=termflow"):
        with pytest.raises(InsufficientPrivilege):
            connect_as("acme", options).execute("TABLE shipments")


def test_revoke_reaches_cached_plans_and_subscriptions_of_another_frontend(start_cluster):
    cluster = start_cluster(frontends=2)
    cluster.run_sql("""
        CREATE SCHEMA sales; CREATE TABLE sales.t (n int); INSERT INTO sales.t VALUES (1);
        CREATE MATERIALIZED VIEW sales.v AS SELECT n FROM sales.t;
        CREATE ROLE readers; CREATE USER ann IN ROLE readers; CREATE USER bob;
        GRANT USAGE ON SCHEMA sales TO readers; GRANT SELECT ON sales.v TO readers, bob""")
    query = "SELECT n FROM sales.v WHERE n = %s"
    with cluster.connect_as("ann", frontend_index=1) as ann, cluster.connect_as("bob", frontend_index=1) as bob:
        for revoke, grant in (
            ("REVOKE SELECT ON sales.v FROM readers", "GRANT SELECT ON sales.v TO readers"),
            ("REVOKE USAGE ON SCHEMA sales FROM readers", "GRANT USAGE ON SCHEMA sales TO readers"),
            ("REVOKE readers FROM ann", "GRANT readers TO ann"),
        ):
            for _ in range(20):
                assert ann.execute(query, [1], prepare=True).fetchall() == [(1,)]
            with pytest.raises(InsufficientPrivilege, match="schema"):
                bob.execute(query, [1], prepare=True)
            cluster.run_sql(revoke)
            with pytest.raises(InsufficientPrivilege):
                ann.execute(query, [1], prepare=True)
            cluster.run_sql(grant)

        values = []
        with pytest.raises(InsufficientPrivilege), ann.cursor().copy("COPY (SUBSCRIBE sales.v) TO STDOUT") as copy:
            values.append(copy.read_row())
            cluster.run_sql("REVOKE SELECT ON sales.v FROM readers")
            cluster.run_sql("INSERT INTO sales.t VALUES (2)")
            values.extend(copy.rows())
        assert [row[2] for row in values if row[1] != "0"] == ["1"]


CARRIER_VIEWS = [
    "SELECT * FROM {input} WHERE carrier = current_user",
    "SELECT * FROM {input} WHERE lower(carrier) || '' = current_user::text",
    "SELECT * FROM {input} WHERE pg_has_role(carrier, 'MEMBER')",
    "SELECT s.* FROM {input} s JOIN logins USING (carrier) WHERE login = current_user",
    "SELECT * FROM {input} WHERE carrier IN (SELECT carrier FROM logins WHERE login = current_user)",
    "SELECT * FROM {input} s WHERE NOT EXISTS (SELECT FROM logins WHERE carrier = s.carrier AND login <> user)",
    "SELECT id, carrier, note, weight FROM {input} GROUP BY 1, 2, 3, 4 HAVING max(carrier) = current_user",
]
FAILING_EXPRESSIONS = [
    "note::int",
    "10 / weight",
    "CASE WHEN id = 2 THEN 2147483647 + id ELSE 1 END",
    "ln(weight)::int",
]
PROBES = [
    "SELECT count(*) FROM {view} WHERE {value} > -1",
    "SELECT count(*) FROM {view} WHERE id IN (1, 2, 3) AND {value} > -1",
    "SELECT count({value}) FROM {view}",
    "SELECT count(*) FROM (SELECT {value} AS x FROM {view}) s WHERE x IS NOT NULL",
    "SELECT count(*) FROM (SELECT id FROM {view} ORDER BY {value} LIMIT 5) s",
    "SELECT sum(n) FROM (SELECT count(*) AS n FROM {view} GROUP BY {value}) s",
    "SELECT count(*) FROM {view} JOIN generate_series(0, 40) g (x) ON x = {value}",
    "SELECT count(*) FROM {view} JOIN (VALUES (-5)) g (x) ON x < {value}",
    "SELECT count(*) FROM (VALUES (1), (2), (3)) g (x) WHERE EXISTS (SELECT FROM {view} WHERE id = x AND {value} > -1)",
    "SELECT count((SELECT {value} FROM {view} WHERE id = x)) FROM (VALUES (1), (2), (3)) g (x)",
    "SELECT count(*) FROM {view}, generate_series({value}, {value})",
    "SELECT count(x) FROM (SELECT sum({value}) OVER (PARTITION BY id) AS x FROM {view}) s",
    "SELECT count(*) FROM (SELECT * FROM {view} UNION SELECT * FROM {view}) s WHERE {value} > -1",
]


@pytest.mark.usefixtures("shipments")
@pytest.mark.parametrize("input_name", ["shipments", "latest"])
def test_view_on_current_user_reveals_no_other_row(connection, connect_as, input_name):
    connection.execute("CREATE TABLE logins (login text PRIMARY KEY, carrier text)")
    connection.execute("INSERT INTO logins VALUES ('acme', 'acme'), ('rival', 'rival')")
    acme, rival = connect_as("acme"), connect_as("rival")
    failures = []
    for index, definition in enumerate(CARRIER_VIEWS):
        view = f"mine_{index}"
        connection.execute(
            f"CREATE VIEW {view} AS {definition.format(input=input_name)}; GRANT SELECT ON {view} TO carriers"
        )
        for client, expected in ((acme, [(1,), (3,)]), (rival, [(2,)]), (acme, [(1,), (3,)])):
            assert client.execute(f"SELECT id FROM {view} ORDER BY id").fetchall() == expected
        for probe, value in itertools.product(PROBES, FAILING_EXPRESSIONS):
            query = probe.format(view=view, value=f"({value})")
            try:
                assert acme.execute(query).fetchall() == [(2,)], query
            except psycopg.DataError as error:
                failures.append(f"{query}: {error}")
    assert failures == []


@pytest.mark.usefixtures("shipments")
def test_materialized_view_reveals_no_row_that_its_owner_cannot_read(connection, connect_as):
    connection.execute("""
        CREATE TABLE visible_ids (id int PRIMARY KEY); INSERT INTO visible_ids VALUES (1), (3);
        CREATE VIEW acme_shipments AS SELECT * FROM shipments JOIN visible_ids USING (id);
        GRANT SELECT ON acme_shipments TO acme; CREATE SCHEMA AUTHORIZATION acme""")
    acme = connect_as("acme")
    with pytest.raises(InsufficientPrivilege):
        acme.execute("CREATE MATERIALIZED VIEW stolen AS TABLE shipments")
    for index, probe in enumerate(PROBES):
        acme.execute(
            f"CREATE MATERIALIZED VIEW probe_{index} AS {probe.format(view='acme_shipments', value='note::int')}"
        )
        assert acme.execute(f"TABLE acme.probe_{index}").fetchall() == [(2,)]

    connection.execute("REVOKE SELECT ON acme_shipments FROM acme")
    with pytest.raises(InsufficientPrivilege, match="acme_shipments"):
        acme.execute("TABLE probe_0")
    connection.execute("GRANT SELECT ON acme_shipments TO acme")
    assert acme.execute("TABLE probe_0").fetchall() == [(2,)]


@pytest.mark.usefixtures("shipments")
def test_error_of_a_view_quotes_rows_only_to_their_readers(connection, connect_as):
    connection.execute("""
        CREATE MATERIALIZED VIEW total AS SELECT sum(note::int) FROM shipments WHERE id <> 2;
        GRANT SELECT ON total TO carriers; GRANT SELECT ON shipments TO rival; CREATE SCHEMA AUTHORIZATION acme""")
    acme, rival = connect_as("acme"), connect_as("rival")
    acme.execute("CREATE MATERIALIZED VIEW copy AS TABLE total")
    connection.execute(f"INSERT INTO shipments VALUES (4, 'rival', '{SECRET}', 0)")
    assert wait_until(lambda: SECRET in str(rival.execute("TABLE termflow.views").fetchall()), 30)
    assert wait_until(lambda: SECRET in str(rival.execute("TABLE termflow.failed_rows").fetchall()), 30)

    output = []
    acme.add_notice_handler(lambda notice: output.append(notice.message_primary))
    acme.execute("TABLE total; TABLE copy; FLUSH")
    acme.execute("CREATE MATERIALIZED VIEW later AS TABLE total")
    acme.execute("BEGIN; CREATE MATERIALIZED VIEW staged AS SELECT count(*) FROM total; COMMIT")
    for table in ("views", "failed_rows", "resets"):
        output.extend(acme.execute(f"TABLE termflow.{table}").fetchall())
    with (
        pytest.raises(psycopg.Error, match="is suspended") as refusal,
        acme.cursor().copy("COPY (SUBSCRIBE total) TO STDOUT") as copy,
    ):
        list(copy)
    output.append(str(refusal.value))
    acme.execute("SET termflow.fail_suspended_reads = on")
    with pytest.raises(psycopg.Error) as failure:
        acme.execute("TABLE total")
    assert "is suspended" in str(output)
    assert SECRET not in str([output, failure.value])


@pytest.mark.usefixtures("shipments")
def test_failing_row_lacks_the_columns_that_a_view_hides(connection, connect_as):
    connection.execute(f"""
        ALTER TABLE shipments ADD price text DEFAULT '{SECRET}'; CREATE SCHEMA AUTHORIZATION acme;
        CREATE VIEW notes AS SELECT id, note FROM shipments WHERE carrier = 'acme' AND length(price) > weight;
        GRANT SELECT ON notes TO acme""")
    acme = connect_as("acme")
    output = []
    acme.add_notice_handler(lambda notice: output.append(notice.message_primary))
    acme.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(note::int) FROM notes")
    acme.execute("CREATE MATERIALIZED VIEW copy AS TABLE total")
    connection.execute("INSERT INTO shipments VALUES (4, 'acme', 'text', 0)")
    assert wait_until(lambda: SECRET in str(connection.execute("TABLE termflow.failed_rows").fetchall()), 30)
    for template in ("{}", "BEGIN; {}; COMMIT"):
        for name in ("other", "total"):
            with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='"text"') as failure:
                acme.execute(
                    template.format(
                        f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT max(note::int) AS sum FROM notes"
                    )
                )
            output.append(str(failure.value))
            acme.rollback()
    acme.execute("TABLE total; TABLE copy")
    output.extend(acme.execute("TABLE termflow.views").fetchall())
    assert acme.execute("SELECT sqlstate, failed_row FROM termflow.failed_rows").fetchall() == [("22P02", None)]
    assert SECRET not in str(output)


@pytest.mark.parametrize("privilege", ["SELECT ON raw.t", "USAGE ON SCHEMA raw"])
def test_barrier_holds_after_a_revocation(connection, connect_as, privilege):
    connection.execute("""
        CREATE USER ann; CREATE SCHEMA AUTHORIZATION ann; CREATE SCHEMA raw; GRANT USAGE ON SCHEMA raw TO ann;
        CREATE TABLE raw.t (carrier text, note text); CREATE TABLE raw.logins (carrier text PRIMARY KEY);
        INSERT INTO raw.t VALUES ('a', '1'); INSERT INTO raw.logins VALUES ('a');
        CREATE VIEW mine AS SELECT note FROM raw.t JOIN raw.logins USING (carrier);
        GRANT SELECT ON mine, raw.t, raw.logins TO ann""")
    ann = connect_as("ann")
    query = "SELECT note FROM mine WHERE note::int > 0"
    ann.execute(query, prepare=True)
    ann.execute(f"CREATE MATERIALIZED VIEW numbers AS {query}")
    connection.execute(f"REVOKE {privilege} FROM ann")
    connection.execute(f"INSERT INTO raw.t VALUES ('b', '{SECRET}'); FLUSH")
    assert ann.execute(query, prepare=True).fetchall() == [("1",)]
    assert ann.execute("SELECT state FROM termflow.views").fetchall() == [("RUNNING",)]


def test_kafka_tables_need_an_administrator_and_hide_their_errors(connection, connect_as, kafka, create_topic):
    topic = create_topic()
    options = kafka.format_options(topic)
    connection.execute(
        "CREATE USER ann; CREATE SCHEMA AUTHORIZATION ann; CREATE SCHEMA raw; GRANT USAGE ON SCHEMA raw TO ann"
    )
    ann = connect_as("ann")
    with pytest.raises(InsufficientPrivilege):
        ann.execute(f"CREATE TABLE t (n int) WITH ({options})")
    connection.execute(f"CREATE TABLE raw.t (n int) WITH ({options}, on_error = 'skip')")
    kafka.send_records(topic, [SECRET])
    assert wait_until(lambda: connection.execute("TABLE termflow.kafka_errors").fetchall(), 60)
    tables = ["kafka_errors", "kafka_readers", "kafka_partitions"]
    assert [ann.execute(f"SELECT DISTINCT table_name FROM termflow.{table}").fetchall() for table in tables] == [[]] * 3
    connection.execute("GRANT SELECT ON raw.t TO ann")
    assert [ann.execute(f"SELECT DISTINCT table_name FROM termflow.{table}").fetchall() for table in tables] == [
        [("raw.t",)]
    ] * 3


@pytest.mark.usefixtures("shipments")
def test_commit_needs_the_privilege_of_its_writes(connection, connect_as):
    connection.execute("GRANT INSERT ON shipments TO acme")
    acme = connect_as("acme")
    acme.execute("BEGIN; INSERT INTO shipments VALUES (4)")
    connection.execute("REVOKE INSERT ON shipments FROM acme")
    with pytest.raises(InsufficientPrivilege):
        acme.execute("COMMIT")
    assert connection.execute("SELECT count(*) FROM shipments").fetchall() == [(3,)]


@pytest.mark.parametrize(
    "queries",
    [
        ["REVOKE USAGE ON SCHEMA s FROM staff", "{insert}"],
        ["CREATE SCHEMA private; ALTER MATERIALIZED VIEW s.v SET SCHEMA private", "{insert}"],
        ["REVOKE SELECT ON s.v FROM staff; DROP TABLE other; {insert}; FLUSH"],
        ["GRANT INSERT ON s.v TO ann; REVOKE staff FROM ann; DROP TABLE other; {insert}; FLUSH; {insert}; FLUSH"],
    ],
)
def test_subscriber_receives_no_row_that_follows_its_revocation(connection, connect_as, queries):
    connection.execute("""
        CREATE ROLE staff; CREATE USER ann IN ROLE staff; CREATE SCHEMA s; CREATE TABLE other (n int);
        CREATE TABLE s.t (note text); CREATE MATERIALIZED VIEW s.v AS TABLE s.t;
        GRANT USAGE ON SCHEMA s TO staff; GRANT SELECT ON s.v TO staff""")
    lines = []

    def read_lines(subscriber):
        with pytest.raises(InsufficientPrivilege), subscriber.cursor().copy("COPY (SUBSCRIBE s.v) TO STDOUT") as copy:
            lines.extend(map(bytes, copy))

    with ThreadPoolExecutor() as executor:
        subscription = executor.submit(read_lines, connect_as("ann", "-c statement_timeout=30s"))
        assert wait_until(lambda: lines, 20)
        for query in queries:
            connection.execute(query.format(insert=f"INSERT INTO s.t VALUES ('{SECRET}')"))
        subscription.result()
    assert SECRET not in str(lines)


@pytest.mark.usefixtures("shipments")
def test_failed_write_revokes_nothing(connection, connect_as):
    connection.execute("GRANT SELECT ON shipments TO acme")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("REVOKE SELECT ON shipments FROM acme; INSERT INTO shipments VALUES (1)")
    assert connect_as("acme").execute("SELECT count(*) FROM shipments").fetchall() == [(3,)]


@pytest.mark.parametrize("statement", ["DROP TABLE s.t CASCADE", "CREATE OR REPLACE VIEW s.v AS TABLE hidden"])
@pytest.mark.parametrize("change", ["REASSIGN OWNED BY staff TO termflow", "REVOKE staff FROM ann"])
def test_former_owner_cannot_commit_a_definition(connection, connect_as, statement, change):
    connection.execute("""
        CREATE ROLE staff; CREATE USER ann IN ROLE staff; CREATE SCHEMA s AUTHORIZATION staff;
        CREATE TABLE hidden (n int); INSERT INTO hidden VALUES (1);
        SET ROLE staff; CREATE TABLE s.t (n int); CREATE VIEW s.v AS TABLE s.t; RESET ROLE""")
    ann = connect_as("ann")
    ann.execute(f"BEGIN; {statement}")
    connection.execute(change)
    with pytest.raises((psycopg.errors.SerializationFailure, InsufficientPrivilege)):
        ann.execute("COMMIT")
    assert connection.execute("TABLE s.v").fetchall() == []


@pytest.mark.parametrize("template", ["{}", "{}; SELECT 1", "BEGIN; {}; COMMIT"])
def test_duplicate_key_is_quoted_only_with_select(connection, connect_as, template):
    connection.execute(f"""
        CREATE USER ann; CREATE TABLE cards (number text, version int, PRIMARY KEY (number, version));
        INSERT INTO cards VALUES ('{SECRET}', 1), ('{SECRET}', 2); GRANT UPDATE ON cards TO ann""")
    ann = connect_as("ann")
    for is_quoted in (False, True):
        with pytest.raises(psycopg.errors.UniqueViolation) as failure:
            ann.execute(template.format("UPDATE cards SET version = 9"))
        assert (SECRET in str(failure.value)) == is_quoted
        ann.rollback()
        connection.execute("GRANT SELECT ON cards TO ann")


def test_role_settings_and_connection_limit(connection, connect_as):
    connection.execute("""
        CREATE USER ann CONNECTION LIMIT 2; CREATE SCHEMA sales AUTHORIZATION ann;
        ALTER ROLE ann SET search_path = sales, public; ALTER ROLE ann SET statement_timeout = '2s'""")
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        connection.execute("ALTER ROLE ann SET statement_timeout = 'soon'")
    query = "SELECT current_schema, current_setting('statement_timeout')"
    first = connect_as("ann")
    first.execute("SET search_path = public; RESET ALL")
    assert first.execute(query).fetchall() == [("sales", "2000")]
    assert connect_as("ann", "-c search_path=public").execute(query).fetchall() == [("public", "2000")]
    with pytest.raises(psycopg.OperationalError, match="too many connections"):
        connect_as("ann")
    first.close()
    assert wait_until(lambda: connect_as("ann"), 10)

    connection.execute("ALTER ROLE ann CONNECTION LIMIT -1; REVOKE CONNECT ON DATABASE termflow FROM PUBLIC")
    with pytest.raises(psycopg.OperationalError, match="CONNECT"):
        connect_as("ann")


def test_concurrent_grants_all_take_effect(cluster, connection):
    roles = [f"role_{number}" for number in range(40)]
    connection.execute("CREATE TABLE t (n int); " + "; ".join(f"CREATE ROLE {role}" for role in roles))

    def grant_roles(names):
        with cluster.connect() as client:
            for index, name in enumerate(names):
                client.execute(f"GRANT SELECT ON t TO {name}" + "; SELECT 1" * (index % 2))

    with ThreadPoolExecutor() as executor:
        list(executor.map(grant_roles, [roles[start::4] for start in range(4)]))
    query = "SELECT count(*) FROM pg_roles WHERE rolname ~ '^role_' AND has_table_privilege(oid, 't', 'SELECT')"
    assert connection.execute(query).fetchall() == [(len(roles),)]


def test_audit_log_has_logins_and_definitions_without_secrets(cluster, connection, connect_as):
    connection.execute(f"CREATE USER audited /* {SECRET} */ PASSWORD $${SECRET}$$")
    connection.execute('ALTER ROLE audited PASSWORD NULL; CREATE TABLE "line\nbreak" (n int)')
    with pytest.raises(InsufficientPrivilege):
        connect_as("audited").execute("GRANT termflow TO audited")
    log = (Path(cluster.directory) / "logs/frontend-0.log").read_text()
    assert SECRET not in log
    for expected in (
        '''user="termflow" role="termflow" outcome=ok text="CREATE USER audited PASSWORD '...'"''',
        r'outcome=staged text="CREATE TABLE \"line\u000abreak\" (n int)"',
        'user="audited" address=127.0.0.1 outcome=ok',
        'user="audited" role="audited" outcome=42501 text="GRANT termflow TO audited"',
    ):
        assert expected in log


def test_drop_owned_keeps_a_sink_without_cascade(connection, connect_as, kafka, create_topic):
    connection.execute("CREATE USER ann; CREATE SCHEMA AUTHORIZATION ann")
    ann = connect_as("ann")
    ann.execute("CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS TABLE t")
    creation = f"CREATE SINK s FROM ann.v WITH ({kafka.format_options(create_topic())}, envelope = 'append')"
    with pytest.raises(InsufficientPrivilege):
        ann.execute(creation)
    connection.execute(creation)
    with pytest.raises(psycopg.errors.DependentObjectsStillExist, match="sink"):
        ann.execute("DROP OWNED BY ann")
    assert connection.execute("SELECT view_name FROM termflow.sinks").fetchall() == [("ann.v",)]
    ann.execute("DROP OWNED BY ann CASCADE")
    assert connection.execute("TABLE termflow.sinks").fetchall() == []
