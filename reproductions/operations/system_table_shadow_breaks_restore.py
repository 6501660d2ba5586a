"""Exits 1 if a table with the name of a pg_catalog table that a plain view reads makes backups unrestorable."""
from operator_support import *


def has_bug():
    with Cluster("shadow_source", 21500, workers=1) as source, Cluster("shadow_target", 21520, workers=1) as target, \
            create_backup_path() as backup_path:
        source.run_sql("CREATE VIEW type_names AS SELECT typname FROM pg_type WHERE oid = 23")
        source.run_sql(f"CREATE TABLE {'own_type' if IS_CONTROL else 'pg_type'} (name text)")
        print(f"source: {source.try_sql('SELECT * FROM type_names')}")
        require_command(source, "backup", backup_path)
        status, output = run_on_frontend(target, "restore", backup_path)
        print(f"restore: status={status} output={output!r}")
        results = [cluster.try_sql("TABLE type_names") for cluster in (source, target)]
        print(f"expected=[('int4',)] in both clusters, actual={results}")
        return status != 0 or results != [[("int4",)]] * 2


run_main(has_bug)
