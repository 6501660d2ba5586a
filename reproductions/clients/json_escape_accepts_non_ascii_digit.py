"""Exits 1 if json or jsonb accepts a Unicode escape with a non-ASCII digit. --control uses an invalid ASCII digit."""
import sys
from harness import *
from clients_support import *

DIGIT = "g" if IS_CONTROL else "\N{ARABIC-INDIC DIGIT ONE}"

with exit_on_setup_failure(), Cluster("json_escape", 17840, workers=1) as cluster:
    results = [cluster.try_sql(f"""SELECT '"\\u004{DIGIT}"'::{type_name}::text""") for type_name in ("json", "jsonb")]
print(ascii(results))
sys.exit(not all(str(result).startswith("ERROR 22P02") for result in results))
