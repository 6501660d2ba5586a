"""A plain view on system tables does not see the columns that a later release has added to them."""

from backup.test_backup import run_command

QUERIES = {
    "natural_join": "SELECT name FROM parts NATURAL JOIN pg_settings",
    "outer_column": "SELECT name FROM parts WHERE EXISTS (SELECT 1 FROM pg_settings WHERE unit = 'kg')",
    "unqualified": "SELECT unit FROM parts JOIN pg_settings USING (name)",
}


def test_upgrade_and_restore(start_cluster, third_release, cluster, tmp_path):
    old_cluster = start_cluster(workers=1, release=third_release)
    old_cluster.run_sql("CREATE TABLE parts (name text, unit text)")
    old_cluster.run_sql("INSERT INTO parts VALUES ('TimeZone', 'kg')")
    tables = old_cluster.run_sql("SELECT schemaname, tablename FROM pg_tables")
    queries = QUERIES | {f"{schema}_{name}": f"SELECT * FROM {schema}.{name} LIMIT 0" for schema, name in tables}
    for name, query in queries.items():
        old_cluster.run_sql(f"CREATE VIEW {name} AS {query}")

    def fetch_views(server):
        with server.connect() as connection:
            cursors = {name: connection.execute(f"TABLE {name}") for name in queries}
            return {name: (len(cursor.description), cursor.fetchall()) for name, cursor in cursors.items()}

    expected = fetch_views(old_cluster)
    old_cluster.restart()
    assert fetch_views(old_cluster) == expected
    old_cluster.run_sql("CREATE VIEW dependent AS SELECT name FROM pg_catalog_pg_settings")
    for name, table in {"pg_catalog_pg_settings": "pg_settings", "pg_catalog_pg_class": "pg_class"}.items():
        old_cluster.run_sql(f"CREATE OR REPLACE VIEW {name} AS SELECT * FROM {table} LIMIT 0")
    replaced = fetch_views(old_cluster)
    assert {name for name in queries if replaced[name] != expected[name]} == {
        "pg_catalog_pg_settings",
        "pg_catalog_pg_class",
    }

    for server, command in ((old_cluster, "backup"), (cluster, "restore")):
        status, output = run_command(server, command, tmp_path / "backup")
        assert status == 0, output
    assert fetch_views(cluster) == replaced
