"""Source tables, and random transactions on them. Keys are few, so that changes collide."""

import random
import time
from dataclasses import dataclass

KEY_COUNT = 40


@dataclass
class Table:
    """columns define the table in Termflow, and query lists what must be equal."""

    name: str
    columns: str
    query: str
    # A source table without a key needs a topic with one partition.
    has_key: bool = True


def format_body(seed):
    """Returns a value that PostgreSQL stores out of line, and omits from the events of other changes."""
    return f"(SELECT string_agg(md5({seed} || '-' || n), '') FROM generate_series(1, 100) n)"


class PostgresWorkload:
    tables = (
        Table("docs", "id int PRIMARY KEY, name int, body text, status text", "id, name, md5(body), status"),
        Table("staging", "id int PRIMARY KEY, name int, body text", "id, name, md5(body)"),
        Table("codes", "code int PRIMARY KEY, id int, name int", "code, id, name"),
        Table("plain_codes", "code int PRIMARY KEY, id int, name int", "code, id, name"),
        Table("deferred", "id int PRIMARY KEY, name int", "id, name"),
        Table("keyless", "code int PRIMARY KEY, id int, name int", "code, id, name", has_key=False),
    )
    setup = f"""
        CREATE TABLE docs (id int PRIMARY KEY, name int, body text, status text DEFAULT 'new');
        ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
        CREATE TABLE staging (LIKE docs INCLUDING ALL);
        CREATE TABLE codes (id int PRIMARY KEY, code int NOT NULL UNIQUE DEFERRABLE INITIALLY DEFERRED, name int);
        CREATE TABLE plain_codes (id int PRIMARY KEY, code int NOT NULL UNIQUE, name int);
        CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, name int);
        CREATE TABLE keyless (id int, code int NOT NULL UNIQUE DEFERRABLE INITIALLY DEFERRED, name int);
        ALTER TABLE codes REPLICA IDENTITY FULL;
        ALTER TABLE deferred REPLICA IDENTITY FULL;
        ALTER TABLE keyless REPLICA IDENTITY FULL;
        INSERT INTO docs SELECT s, 0, {format_body("s")}, NULL FROM generate_series(1, 20) s;
        INSERT INTO staging TABLE docs;
        INSERT INTO codes SELECT n, n, 0 FROM generate_series(1, 20) n;
        INSERT INTO plain_codes TABLE codes;
        INSERT INTO keyless TABLE codes;
        INSERT INTO deferred SELECT n, n % 2 FROM generate_series(1, 20) n"""

    def create_statement(self, generator):
        first, second = generator.sample(range(KEY_COUNT), 2)
        number = generator.randrange(10**6)
        table = generator.choice(self.tables).name
        if table == "staging" and generator.random() < 0.03:
            return "TRUNCATE staging"
        if table == "staging" and generator.random() < 0.05:
            # The rows of one COPY share their LSN.
            rows = "".join(f"{100 + number + index}\t{index}\n" for index in range(5))
            return f"COPY staging (id, name) FROM STDIN;\n{rows}\\.\nSELECT WHERE false"
        key = "code" if table in ("codes", "plain_codes", "keyless") else "id"
        is_free = f"NOT EXISTS (SELECT FROM {table} WHERE {key} = {second})"
        move = f"UPDATE {table} SET {key} = {second} WHERE {key} = {first} AND {is_free}"
        others = [f"UPDATE {table} SET name = {number % 3} WHERE {key} = {first}"]
        others.append(f"DELETE FROM {table} WHERE {key} = {first}")
        if table in ("docs", "staging"):
            values = f"{second}, {number}, {format_body(number)}"
            others.append(f"UPDATE {table} SET body = {format_body(number)} WHERE id = {first}")
        else:
            values = f"{second}, {number % 2}" if table == "deferred" else f"{number}, {second}, 0"
        if table in ("codes", "deferred", "keyless"):
            move = f"UPDATE {table} SET {key} = {first + second} - {key} WHERE {key} IN ({first}, {second})"
        return generator.choice([f"INSERT INTO {table} SELECT {values} WHERE {is_free}", move] * 2 + others)


class MySqlWorkload:
    tables = (
        Table("docs", "id int PRIMARY KEY, name int, status text, total numeric(20)", "id, name, status, total"),
        Table("staging", "id int PRIMARY KEY, name int", "id, name"),
        Table("codes", "code int PRIMARY KEY, id int, name int", "code, id, name"),
        Table("keyless", "code int PRIMARY KEY, id int, name int", "code, id, name", has_key=False),
    )
    setup = """
        CREATE TABLE docs (id int PRIMARY KEY, name int, status varchar(9) DEFAULT 'new', total bigint unsigned);
        CREATE TABLE staging (id int PRIMARY KEY, name int);
        CREATE TABLE codes (id int PRIMARY KEY, code int NOT NULL UNIQUE, name int);
        CREATE TABLE keyless (id int, code int NOT NULL, name int, CHECK (code >= 0));
        INSERT INTO docs WITH RECURSIVE s (n) AS (SELECT 1 UNION SELECT n + 1 FROM s WHERE n < 20)
            SELECT n, 0, NULL, 18446744073709551615 FROM s;
        INSERT INTO staging SELECT id, name FROM docs;
        INSERT INTO codes SELECT id, id, name FROM docs;
        INSERT INTO keyless SELECT * FROM codes"""

    def create_statement(self, generator):
        first, second = generator.sample(range(KEY_COUNT), 2)
        number = generator.randrange(10**6)
        table = generator.choice(self.tables).name
        if table == "staging" and generator.random() < 0.03:
            return "TRUNCATE staging"
        if table == "keyless":
            # Its codes stay unique, because they are swapped.
            swap = f"UPDATE keyless SET code = {first + second} - code WHERE code IN ({first}, {second})"
            return generator.choice([swap, f"UPDATE keyless SET name = {number % 3} WHERE code = {first}"])
        key = "code" if table == "codes" else "id"
        rows = "(id, code) VALUES ({0}, {1})" if table == "codes" else "(id, name) VALUES ({1}, {0}), ({2}, {0})"
        insert = f"INSERT IGNORE INTO {table} {rows.format(number, first, second)}"
        move = f"UPDATE IGNORE {table} SET {key} = {second} WHERE {key} = {first}"
        update = f"UPDATE {table} SET name = {number % 3} WHERE {key} BETWEEN {first} AND {first + 2}"
        return generator.choice([insert, insert, move, move, update, f"DELETE FROM {table} WHERE {key} = {first}"])


def run_transactions(source, workload, seed, stop_event):
    """Runs until stop_event, and returns the number of transactions. Some fail on a lock or a constraint."""
    generator = random.Random(seed)
    transaction_count = 0
    with source.open_client() as client:
        while not stop_event.is_set():
            client.stdin.write("BEGIN;\n")
            for _ in range(generator.randrange(1, 5)):
                client.stdin.write(f"{workload.create_statement(generator)};\n")
                time.sleep(generator.random() * 0.02)
            client.stdin.write("COMMIT;\nSELECT 'done';\n")
            assert client.stdout.readline() == "done\n"
            transaction_count += 1
    return transaction_count
