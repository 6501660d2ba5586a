"""A regclass is an OID in comparisons, and its relation's name wherever it becomes text."""

QUERIES = [
    "SELECT 'trips'::regclass, 'public.trips'::regclass::text, 'archive.\"Old trips\"'::regclass::varchar",
    "SELECT 'pg_class'::regclass, 'information_schema.tables'::regclass::name",
    "SELECT 'in ' || 'trips'::regclass, format('%s', 'trips'::regclass), concat('trips'::regclass, 1)",
    "SELECT to_jsonb('trips'::regclass), coalesce(NULL, 'trips'::regclass)",
    "SELECT r, r::text t FROM (SELECT 'trips'::regclass AS r UNION SELECT 'pg_class'::regclass) s ORDER BY r",
    "SELECT r::bigint::text ~ '^[0-9]+$', r::oid::text ~ '^[0-9]+$', r::int > 0 FROM names v (r)",
    "SELECT 'trips'::regclass::bigint::text ~ '^[0-9]+$'",
    "SELECT relname::text FROM pg_class WHERE oid IN ('trips'::regclass, 0)",
    "TABLE names",
    "TABLE copies",
]


def test_equals_postgres(connection, postgres):
    for client in (connection, postgres):
        client.execute('CREATE TABLE trips (id int); CREATE SCHEMA archive; CREATE TABLE archive."Old trips" (id int)')
        client.execute("CREATE VIEW names AS SELECT 'trips'::regclass AS name; CREATE TABLE copies (name text)")
        client.execute("INSERT INTO copies VALUES ('trips'::regclass); INSERT INTO copies TABLE names")
    for query in QUERIES:
        assert connection.execute(query).fetchall() == postgres.execute(query).fetchall(), query
