"""A revocation reaches open transaction blocks, and the views whose inputs it concerns."""

import pytest
from psycopg.errors import InsufficientPrivilege

INSERT = "INSERT INTO ledger.entries VALUES (1)"


@pytest.fixture
def ann(connection, connect_as):
    connection.execute("""
        CREATE ROLE writers; CREATE ROLE owners; CREATE ROLE admins SUPERUSER; CREATE ROLE guests; CREATE ROLE other;
        CREATE USER ann CREATEROLE IN ROLE writers, owners, admins, other; CREATE USER bob;
        CREATE SCHEMA ledger; CREATE TABLE ledger.entries (id int); ALTER TABLE ledger.entries OWNER TO owners;
        GRANT USAGE, CREATE ON SCHEMA ledger TO writers; GRANT INSERT ON ledger.entries TO writers;
        GRANT CREATE ON DATABASE termflow TO ann""")
    return connect_as("ann")


@pytest.mark.parametrize(
    ("statements", "revocation"),
    [
        (f"SET ROLE writers; {INSERT}", "REVOKE writers FROM ann"),
        (f"SET LOCAL ROLE writers; {INSERT}; RESET ROLE", "REVOKE writers FROM ann"),
        (INSERT, "REVOKE USAGE ON SCHEMA ledger FROM writers"),
        ("SET ROLE admins; CREATE USER root SUPERUSER", "REVOKE admins FROM ann"),
        ("SET ROLE admins; DROP TABLE ledger.entries", "REVOKE admins FROM ann"),
        ("CREATE USER carl", "ALTER ROLE ann NOCREATEROLE"),
        ("GRANT SELECT ON ledger.entries TO bob", "REVOKE owners FROM ann"),
        ("CREATE TABLE ledger.drafts (id int)", "REVOKE CREATE ON SCHEMA ledger FROM writers"),
        ("DROP TABLE ledger.entries", "REVOKE USAGE ON SCHEMA ledger FROM writers"),
        ("CREATE SCHEMA mine", "REVOKE CREATE ON DATABASE termflow FROM ann"),
    ],
)
def test_commit_needs_what_allowed_its_statements(connection, ann, statements, revocation):
    ann.execute(f"BEGIN; {statements}")
    connection.execute(revocation)
    with pytest.raises(InsufficientPrivilege):
        ann.execute("COMMIT")
    assert connection.execute("TABLE ledger.entries").fetchall() == []


def test_commit_ignores_unrelated_revocations(connection, ann):
    ann.execute("BEGIN; CREATE SCHEMA mine; CREATE TABLE mine.t (id int); INSERT INTO mine.t VALUES (1)")
    ann.execute("GRANT SELECT ON ledger.entries TO bob")
    connection.execute("REVOKE other, admins FROM ann; ALTER ROLE ann NOCREATEROLE")
    ann.execute("COMMIT")
    assert connection.execute("TABLE mine.t").fetchall() == [(1,)]


def test_pinned_epoch_is_unreadable_after_a_revocation_on_another_frontend(start_cluster):
    cluster = start_cluster(workers=1, frontends=2)
    cluster.run_sql("""CREATE USER ann; CREATE USER root SUPERUSER; CREATE TABLE salaries (amount int);
                       CREATE MATERIALIZED VIEW payroll AS TABLE salaries; GRANT SELECT ON payroll TO ann""")
    for role, revocation in (("ann", "REVOKE SELECT ON payroll FROM ann"), ("root", "ALTER ROLE root NOSUPERUSER")):
        with cluster.connect_as(role) as reader:
            reader.execute("BEGIN; TABLE payroll")
            cluster.run_sql(revocation, frontend_index=1)
            with pytest.raises(InsufficientPrivilege):
                reader.execute("TABLE payroll")


def test_replaced_view_needs_the_privilege_on_its_new_input(connection, ann):
    connection.execute("""CREATE TABLE prices (price int); CREATE VIEW old_prices AS TABLE prices;
                          CREATE VIEW new_prices AS TABLE prices; GRANT SELECT ON old_prices, new_prices TO ann""")
    for name in ("old_prices", "new_prices"):
        ann.execute(f"CREATE OR REPLACE MATERIALIZED VIEW ledger.totals AS SELECT sum(price) FROM {name}")
    connection.execute("REVOKE SELECT ON new_prices FROM ann")
    with pytest.raises(InsufficientPrivilege):
        ann.execute("TABLE ledger.totals")


@pytest.mark.parametrize("level", ["READONLY", "WRITER"])
def test_demoted_administrator_loses_its_objects(connection, connect_as, level):
    connection.execute("CREATE USER contractor ADMINISTRATOR")
    contractor = connect_as("contractor")
    contractor.execute("CREATE SCHEMA billing; CREATE TABLE billing.invoices (id int)")
    connection.execute(f"ALTER ROLE contractor {level}")
    refused = ["DROP TABLE billing.invoices", "CREATE TABLE billing.drafts (id int)"]
    for statement in refused + ["INSERT INTO billing.invoices VALUES (1)"] * (level == "READONLY"):
        with pytest.raises(InsufficientPrivilege):
            contractor.execute(statement)
    assert contractor.execute("TABLE billing.invoices").fetchall() == []
