"""dbt deploys models without losing the state of unchanged ones."""

import json
from decimal import Decimal

import psycopg

from dbt_adapter.conftest import Project

PROPERTIES = """
seeds:
  - name: rates
    config: {primary_key: [region]}
models:
  - name: totals
    description: "It's each region's sum"
    config:
      contract: {enforced: true}
      persist_docs: {relation: true, columns: true}
      grants: {select: [GRANTEE]}
    columns:
      - {name: region, data_type: text, description: "100% <known>", data_tests: [unique, not_null]}
      - name: total
        data_type: numeric
        data_tests: [{accepted_values: {arguments: {values: [5, 20], quote: false}, config: {store_failures: true}}}]
"""
TOTALS = """
{{ config(materialized='materialized_view', options={'freshness': '2 seconds'}, indexes=[{'columns': ['KEY']}]) }}
select region, sum(amount * rate) as total from {{ ref('valid') }} join {{ ref('rates') }} using (region) group by 1
-- A comment ends the model."""


def write_models(project: Project) -> None:
    project.write_file("seeds/rates.csv", 'region,rate,note\nnorth,0.5,"a ""b"", 5%\\N"\nsouth,2,\n')
    project.write_file("models/properties.yml", PROPERTIES.replace("GRANTEE", "ann"))
    project.write_file("models/events.sql", "{{ config(materialized='source_table') }} (region text, amount int)")
    project.write_file("models/valid.sql", "select region, amount from {{ ref('events') }} where amount > 0")
    project.write_file("models/totals.sql", TOTALS.replace("KEY", "total desc"))
    project.write_file(
        "models/best.sql", "{{ config(materialized='table') }} select max(total) from {{ ref('totals') }}"
    )


def get_oids(connection: psycopg.Connection) -> dict[str, int]:
    return dict(connection.execute("SELECT relation_name, oid FROM termflow.relations WHERE schema_name = 'freight'"))


def test_deployment_keeps_unchanged_models(project: Project, connection: psycopg.Connection) -> None:
    connection.execute("CREATE ROLE ann; CREATE ROLE bob")
    write_models(project)
    project.run_dbt("build")
    connection.execute("INSERT INTO freight.events VALUES ('north', 10), ('south', 10), ('south', -1); FLUSH")
    assert connection.execute("SELECT rate, note FROM freight.rates ORDER BY 1").fetchall() == [
        (Decimal("0.5"), 'a "b", 5%\\N'),
        (2, None),
    ]
    oids = get_oids(connection)

    project.write_file("models/properties.yml", PROPERTIES.replace("GRANTEE", "bob"))
    project.write_file("models/totals.sql", TOTALS.replace("KEY", "region"))
    assert "KEEP" in project.run_dbt("build")
    assert get_oids(connection) == oids
    assert connection.execute("SELECT max(freshness_ms) FROM termflow.views").fetchall() == [(2000,)]
    assert [row[0].rpartition(" ")[2] for row in connection.execute("SELECT indexdef FROM pg_indexes")] == ["(region)"]
    check = "SELECT has_table_privilege(%s, 'freight.totals', 'SELECT')"
    assert [connection.execute(check, [role]).fetchone() for role in ("ann", "bob")] == [(False,), (True,)]

    project.write_file("seeds/rates.csv", "region,rate,note\nnorth,0.5,x\nsouth,3,\n")
    assert "FAIL 1 accepted_values_totals_total" in project.run_dbt("build", expected_status=1)
    assert get_oids(connection) == oids
    assert connection.execute("TABLE freight.best").fetchall() == [(30,)]

    project.write_file("models/valid.sql", "select region, amount, 1 as one from {{ ref('events') }}")
    project.run_dbt("run", "--select", "valid")
    assert connection.execute("TABLE freight.best").fetchall() == [(27,)]

    project.run_dbt("docs", "generate")
    totals = json.loads((project.directory / "target/catalog.json").read_text())["nodes"]["model.freight.totals"]
    assert (totals["metadata"]["type"], totals["metadata"]["comment"]) == (
        "MATERIALIZED VIEW",
        "It's each region's sum",
    )
    assert totals["columns"]["region"] == {"type": "text", "index": 1, "name": "region", "comment": "100% <known>"}


def test_refused_changes_lose_nothing(project: Project, connection: psycopg.Connection) -> None:
    connection.execute("CREATE ROLE ann")
    write_models(project)
    project.write_file("models/unused.sql", "select 1 as one")
    project.write_file("models/retyped.sql", "select count(*) from {{ ref('events') }}")
    project.run_dbt("build")
    connection.execute("INSERT INTO freight.events VALUES ('south', 10); CREATE TABLE freight.taken (n int)")
    oids = get_oids(connection)

    project.write_file("seeds/rates.csv", "region,factor\nnorth,1\n")
    assert "depend" in project.run_dbt("seed", "--full-refresh", expected_status=1)
    project.write_file("models/taken.sql", "{{ config(materialized='table') }} select 1 as n")
    project.write_file("models/valid.sql", "select region from {{ ref('events') }}")
    project.write_file("models/appended.sql", "{{ config(materialized='incremental') }} select 1 as n")
    project.write_file("models/unused.sql", "select 'other' as name")
    project.write_file("models/retyped.sql", "{{ config(materialized='table') }} select count(*) from freight.events")
    project.write_file("models/events.sql", "{{ config(materialized='source_table') }} (region text, amount bigint)")
    output = project.run_dbt("run", expected_status=1)
    for expected in ("a table has this name", "in place of incremental", "the table exists with another definition"):
        assert expected in output
    assert "depend" in project.run_dbt("run", "--full-refresh", "--select", "events", "valid", expected_status=1)

    changed_oids = get_oids(connection)
    assert {name for name in changed_oids if changed_oids[name] != oids[name]} == {"unused", "retyped"}
    connection.execute("FLUSH")
    assert connection.execute("SELECT * FROM freight.best, freight.unused, freight.retyped").fetchall() == [
        (20, "other", 1)
    ]


def test_threads_replace_inputs_of_one_view(project: Project, connection: psycopg.Connection) -> None:
    for name, kind in {"a": "view", "b": "view", "c": "table", "d": "table"}.items():
        project.write_file(
            f"models/{name}.sql", f"{{{{ config(materialized='{kind}') }}}} select {{{{ var('n') }}}} as {name}"
        )
    inputs = ", ".join(f"{{{{ ref('{name}') }}}}" for name in "abcd")
    project.write_file("models/joined.sql", "{{ config(materialized='table') }} select * from " + inputs)
    for n in (1, 2):
        project.run_dbt("run", "--vars", f"n: {n}")
    assert connection.execute("TABLE freight.joined").fetchall() == [(2, 2, 2, 2)]


def test_seed_keeps_values_and_other_tables(project: Project, connection: psycopg.Connection) -> None:
    project.write_file("seeds/properties.yml", "seeds: [{name: prices, config: {primary_key: id}}]")
    project.write_file("seeds/prices.csv", "id,price,weight,since\n1,3.00,1.2E+11,2020-01-01T10:00:00+02:00\n")
    project.write_file("seeds/events.csv", "n\n1\n")
    connection.execute("CREATE SCHEMA freight; CREATE TABLE freight.events AS SELECT 7 AS n")
    assert "PASS=1 " in project.run_dbt("seed", "--full-refresh", expected_status=1)
    assert connection.execute("TABLE freight.events").fetchall() == [(7,)]
    query = "SELECT id, price / 2, weight, since = timestamptz '2020-01-01 08:00Z' FROM freight.prices"
    assert connection.execute(query).fetchall() == [(1, Decimal("1.5"), 120_000_000_000, True)]
