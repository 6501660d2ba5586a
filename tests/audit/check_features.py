"""Exits 1 if a history from record_features breaks a promise. Delays are printed, and are no violations.

With --self-test, it exits 1 unless each planted error adds a violation of its rule.
"""

import argparse
import bisect
import collections
import itertools
import json
import sys

from audit import workload
from audit.models import KeyedModel, LedgerModel
from audit.planted_errors import PLANTED_ERRORS
from history_support import is_retryable

EXPECTED_SQLSTATES = {"guest_read": {"42501"}, "definition": {"22012"}}
SINGLE_NODE_FAULTS = ("kill", "pause", "cut", "empty", "old", "frontend")


def read_history(directory):
    history = collections.defaultdict(list)
    with open(f"{directory}/history.jsonl") as lines:
        for record in map(json.loads, lines):
            history[record["kind"]].append(record)
    return history


def sort_rows(rows):
    return tuple(sorted(map(tuple, rows)))


def filter_rows(rows):
    return tuple(filter(workload.matches_filter, rows))


def list_successes(records):
    return [record for record in records if "error" not in record]


def group_records(records, field):
    groups = collections.defaultdict(list)
    for record in records:
        groups[record[field]].append(record)
    return groups


def pair_with_predecessors(records):
    """Yields each record with the record of the greatest "rank" among those that ended before its start."""
    ended = sorted(records, key=lambda record: record["end"])
    ends = [record["end"] for record in ended]
    greatest = list(itertools.accumulate(ended, lambda left, right: max(left, right, key=lambda r: r["rank"])))
    for record in records:
        if "start" in record and (count := bisect.bisect_left(ends, record["start"])):
            yield record, greatest[count - 1]


class Checker:
    def __init__(self, history, progress_cache):
        self.history, self.progress_cache = history, progress_cache
        self.check_counts, self.violations = collections.Counter(), collections.defaultdict(list)
        self.writes = group_records(history["write"], "table")
        self.models = {table: LedgerModel(table, self.writes[table]) for table in ("events", "records")}
        self.models |= {table: KeyedModel(self.writes[table]) for table in ("bank", "stock")}
        # The rows of each view by epoch, and the (epoch, rows) pairs of each stream that must omit no epoch.
        self.epochs, self.streams = collections.defaultdict(dict), []
        self.reads = list_successes(history["read"])
        self.final_rows = {read["view"]: sort_rows(read["rows"]) for read in self.reads if read.get("is_final")}

    def verify_rule(self, rule, is_satisfied, *details):
        self.check_counts[rule] += 1
        if not is_satisfied:
            self.violations[rule].append(details)
        return is_satisfied

    def find_progress(self, view, rows, rule, *details):
        key = (workload.VIEWS[view][0], rows)
        if key not in self.progress_cache:
            self.progress_cache[key] = self.models[key[0]].find_progress(rows)
        self.verify_rule(rule, self.progress_cache[key], view, *details)
        return self.progress_cache[key]

    def add_epoch(self, view, epoch, rows, source):
        self.verify_rule("EPOCH_HAS_ONE_RESULT", self.epochs[view].setdefault(epoch, rows) == rows, view, epoch, source)
        return self.find_progress(view, rows, f"{source}_EXACT", epoch)

    def check_contains_writes(self, rule, view, progress, before_time):
        table = workload.VIEWS[view][0]
        numbers = [write["number"] for write in list_successes(self.writes[table]) if write["end"] < before_time]
        locations = map(self.models[table].locate_write, numbers)
        self.verify_rule(rule, progress and all(progress[i] >= n for i, n in locations), view, before_time)

    def check_writes(self):
        for table in ("events", "stock"):
            for number, attempts in group_records(self.writes[table], "number").items():
                positions = {attempt["position"] for attempt in list_successes(attempts)}
                self.verify_rule("WRITE_ID_HAS_ONE_POSITION", len(positions) == 1, table, number, positions)

    def check_reads(self):
        unchecked_flushes = {view: list_successes(self.history["flush"]) for view in workload.VIEWS}
        for read in sorted(self.reads, key=lambda read: read["start"]):
            view, rows, table = read["view"], sort_rows(read["rows"]), workload.VIEWS[read["view"]][0]
            progress, read["rank"] = self.add_epoch(view, read["epoch"], rows, "READ"), read["epoch"]
            if table == "events":
                is_equal = progress == self.models[table].convert_prefix(read["prefix"])
                self.verify_rule("READ_MATCHES_PREFIX", is_equal, view, read["epoch"])
            top_rows = sorted(read["rows"], key=lambda row: (-row[1], row[0]))[:7]
            range_rows = tuple(row for row in rows if read["bound"] <= row[1] <= read["bound"] * 3)
            is_equal = read["top_rows"] == top_rows and sort_rows(read["range_rows"]) == range_rows
            self.verify_rule("INDEX_EQUALS_SCAN", is_equal, view, read["epoch"])
            flushes = unchecked_flushes[view]
            while table in ("events", "stock") and flushes and flushes[0]["end"] < read["start"]:
                self.check_contains_writes("FLUSH_INCLUDES_WRITES", view, progress, flushes.pop(0)["start"])
            if read.get("is_final"):
                self.check_contains_writes("NO_LOST_WRITE", view, progress, read["start"])
        self.verify_rule("NO_LOST_WRITE", set(self.final_rows) == set(workload.CHECKED_VIEWS), "a final read failed")
        received = [record | {"rank": record["epoch"]} for record in self.history["epoch"]]
        for view, records in group_records(self.reads + received, "view").items():
            for read, earlier in pair_with_predecessors(records):
                self.verify_rule("EPOCH_NEVER_DECREASES", read["rank"] >= earlier["rank"], view, read["start"])

    def apply_changes(self, rows, changes, source, *details):
        for weight, *row in changes:
            rows[tuple(row)] += weight
            if not rows[tuple(row)]:
                del rows[tuple(row)]
        self.verify_rule(f"{source}_EXACT", all(count == 1 for count in rows.values()), "weights", *details)
        return sort_rows(rows)

    def check_subscriptions(self):
        for name, records in group_records(self.history["epoch"], "stream").items():
            for record in records:
                if record["is_snapshot"]:
                    rows, states = collections.Counter(), []
                    self.streams.append((name, record["view"], record["is_filtered"], states))
                else:
                    step = record["epoch"] - states[-1][0]
                    is_next = step == 1 or step > 1 and record.get("merges_epochs")
                    self.verify_rule("SUBSCRIPTION_HAS_EVERY_EPOCH", is_next, name, record["epoch"], step)
                states.append((record["epoch"], self.apply_changes(rows, record["changes"], "SUBSCRIPTION", name)))
                if not record["is_filtered"]:
                    record["progress"] = self.add_epoch(record["view"], *states[-1], "SUBSCRIPTION")
        for name, view, is_filtered, states in self.streams:
            for epoch, rows in states:
                if is_filtered and epoch in self.epochs[view]:
                    self.verify_rule("FILTER_EXACT", rows == filter_rows(self.epochs[view][epoch]), name, epoch)

    def check_sink_states(self, view, states, source):
        """Between two deliveries, no known epoch may have other rows than the first."""
        epochs = [epoch for epoch, _ in states]
        for epoch, rows in states:
            self.add_epoch(view, epoch, rows, source)
        for epoch, rows in self.epochs[view].items():
            if count := bisect.bisect_right(epochs, epoch):
                self.verify_rule(f"{source}_HAS_EVERY_EPOCH", states[count - 1][1] == rows, view, epoch)
        self.verify_rule(f"{source}_HAS_EVERY_EPOCH", states and states[-1][1] == self.final_rows.get(view), view)

    def check_topics(self):
        for topic in self.history["topic"]:
            view, last_epochs, changes, rows, states = topic["view"], {}, collections.defaultdict(dict), {}, []
            for partition, epoch, key, value in topic["records"]:
                is_new = epoch >= last_epochs.get(partition, 0) and key not in changes[epoch]
                self.verify_rule("KAFKA_ONCE_IN_ORDER", is_new, view, partition, epoch, key)
                last_epochs[partition], changes[epoch][key] = epoch, value
            for epoch in sorted(changes):
                for key, value in changes[epoch].items():
                    if topic["envelope"] == "debezium":
                        self.verify_rule("KAFKA_BEFORE_IMAGE", value["before"] == rows.get(key), view, epoch, key)
                    rows[key] = value["after"] if topic["envelope"] == "debezium" else value
                states.append((epoch, sort_rows(row.values() for row in rows.values() if row)))
            self.check_sink_states(view, states, "KAFKA")

    def check_requests(self):
        for log in self.history["requests"]:
            view, bodies, accepted_keys, rows, states, changes = log["view"], {}, set(), collections.Counter(), [], []
            last = {"epoch": 0, "is_end": True}
            for request in log["requests"]:
                body = (request["epoch"], request["is_end"], request["changes"])
                self.verify_rule(
                    "HTTP_KEY_HAS_ONE_BODY", bodies.setdefault(request["key"], body) == body, view, body[0]
                )
                if not request["is_accepted"] or request["key"] in accepted_keys:
                    continue
                accepted_keys.add(request["key"])
                is_next = request["epoch"] > last["epoch"] if last["is_end"] else request["epoch"] == last["epoch"]
                self.verify_rule("HTTP_IN_ORDER", is_next, view, request["epoch"])
                last, changes = request, changes + request["changes"]
                if request["is_end"]:
                    states.append((request["epoch"], self.apply_changes(rows, changes, "HTTP", view)))
                    changes = []
            self.check_sink_states(view, states, "HTTP")

    def check_targets(self):
        for view, reads in group_records(list_successes(self.history["target_read"]), "view").items():
            known_rows, previous = set(self.epochs[view].values()), ()
            for read in reads:
                rows = sort_rows(read["rows"])
                progress = self.find_progress(view, rows, "POSTGRES_EXACT", read["start"]) or previous
                self.verify_rule(
                    "POSTGRES_NEVER_DECREASES", all(map(int.__ge__, progress, previous)), view, read["end"]
                )
                self.check_counts["(target reads that equal an observed epoch)"] += rows in known_rows
                previous = progress
            self.verify_rule("POSTGRES_EXACT", rows == self.final_rows.get(view), view, "final")

    def check_source_reads(self):
        for query, reads in group_records(list_successes(self.history["source_read"]), "statement").items():
            previous = (0,)
            for read in reads:
                progress = self.find_progress("bank", sort_rows(read["rows"]), "SOURCE_AT_ONE_COMMIT", read) or previous
                self.verify_rule("SOURCE_NEVER_DECREASES", progress >= previous, query, read["start"])
                previous = progress

    def check_progress(self):
        for view, epochs in self.epochs.items():
            vectors = [(epoch, self.progress_cache[workload.VIEWS[view][0], epochs[epoch]]) for epoch in sorted(epochs)]
            for (_, earlier), (epoch, later) in itertools.pairwise(pair for pair in vectors if pair[1]):
                self.verify_rule("INPUT_NEVER_DECREASES", all(map(int.__ge__, later, earlier)), view, epoch)

    def check_privileges(self):
        """Judges the reads that ran wholly between an acknowledged change and the start of the next one."""
        changes = self.history["privilege"]
        for change, following in itertools.pairwise(changes):
            if "error" in change:
                continue
            for read in self.history["guest_read"]:
                sqlstate = read.get("error", {}).get("sqlstate", "ok")
                if change["end"] < read["start"] and read["end"] < following["start"] and sqlstate in ("ok", "42501"):
                    self.verify_rule("PRIVILEGE_APPLIES", (sqlstate == "ok") == change["is_granted"], read["start"])
            writes = (write["number"] for write in self.writes["stock"] if write["start"] < change["end"])
            sequence = max(writes, default=0)
            for record in [] if change["is_granted"] else self.history["epoch"]:
                if record.get("user") == "guest" and record["end"] < following["start"] and record["progress"]:
                    if record["end"] > change["start"] - 1:
                        self.verify_rule("REVOKE_ENDS_SUBSCRIPTION", record["progress"][0] <= sequence, record["end"])

    def check_definitions(self):
        possible, events = {0}, []
        for change in self.history["definition"]:
            sqlstate = change.get("error", {}).get("sqlstate", "ok")
            if change["is_commit"] and sqlstate in ("ok", "40003", None):
                possible.add(change["version"])
            if change["is_commit"] and sqlstate == "ok":
                events.append({"end": change["end"], "rank": change["version"]})
        for read in list_successes(self.history["version_read"]):
            version = read["rows"][0][0] if read["rows"] else -1
            is_whole = read["rows"] == [[version] * 3 + [workload.GENERATION_ROW_COUNT]] and version in possible
            self.verify_rule("DEFINITIONS_ATOMIC", is_whole, read)
            events.append(read | {"rank": version})
        for read, earlier in pair_with_predecessors(events):
            self.verify_rule("DEFINITIONS_NEVER_REVERT", read["rank"] >= earlier["rank"], read)

    def check_restores(self):
        starts = {backup["target"]: backup["start"] for backup in self.history["backup"]}
        for restore in self.history["restore"]:
            if self.verify_rule("RESTORE_SUCCEEDS", restore["exit_code"] == 0, restore["message"]):
                for view, rows in restore["views"].items():
                    progress = self.find_progress(view, sort_rows(rows), "RESTORE_EXACT", restore["target"])
                    if workload.VIEWS[view][0] in ("events", "stock"):
                        self.check_contains_writes("BACKUP_INCLUDES_WRITES", view, progress, starts[restore["target"]])

    def check_outcomes(self):
        for kind, records in self.history.items():
            for record in (record for record in records if "error" in record):
                sqlstate, expected = record["error"]["sqlstate"], EXPECTED_SQLSTATES.get(kind, set())
                if kind == "subscribe":
                    expected = {"42501"} if record.get("user") == "guest" else set()
                    expected |= {"55000"} if record["view"] == "bank_replaced" else set()
                self.verify_rule("ERROR_IS_RETRYABLE", is_retryable(sqlstate) or sqlstate in expected, record)
        self.verify_rule("NO_NODE_EXITS", not self.history["exit"], self.history["exit"])
        self.verify_rule("NO_CLIENT_HANGS", not self.history["stop"][0]["failed_clients"], self.history["stop"])
        for fault in self.history["fault"]:
            self.verify_rule("ALL_RECOVERS", fault["has_recovered"], fault)
        for row in self.history["final"][0]["states"]:
            self.verify_rule("ALL_RECOVERS", row[1] == "RUNNING", row)
        for row in self.history["final"][0]["resets"]:
            self.verify_rule("RESET_ENDS", row[3] != "IN_PROGRESS", row)

    def check_history(self):
        for name in (
            "writes reads subscriptions topics requests targets source_reads progress"
            " privileges definitions restores outcomes"
        ).split():
            getattr(self, f"check_{name}")()
        return self


def print_delays(history):
    """For each fault of one node, prints what it did to the views without a task there, also in their inputs."""
    samples = list_successes(history["status"])
    for fault in (fault for fault in history["fault"] if fault["name"] in SINGLE_NODE_FAULTS):
        before = [sample for sample in samples if sample["end"] < fault["start"]][-1]
        during = [sample for sample in samples if fault["start"] < sample["start"] < fault["end"] + 2]
        affected = {view for view, node_id in before["tasks"] if node_id in fault["nodes"]}
        affected |= {view for view, inputs in workload.UPSTREAM_VIEWS.items() if affected & set(inputs)}
        terms = {view: term for view, term, _, _ in before["views"] if view not in affected}
        rows = [row for sample in during for row in sample["views"] if row[0] != "stock_slow"]
        reads = [read for read in history["read"] if fault["start"] < read["end"] < fault["end"] + 2]
        print(
            f"{fault['name']} {fault['nodes']} {fault['details']}: other views' staleness up to",
            max((row[3] or 0 for row in rows if row[0] in terms), default=None),
            "ms, with freshness of 1 s up to",
            max((row[3] or 0 for row in rows if row[0] in ("ledger_fresh", "stock_rows")), default=None),
            "ms, new terms:",
            sorted({row[0] for row in rows if terms.get(row[0], row[1]) != row[1]}),
            f"failed reads: {len(reads) - len(list_successes(reads))} of {len(reads)}",
        )


def print_report(checker):
    history = checker.history
    if history["setup"][0]["options"]["no_schema_changes"]:
        print_delays(history)
    print("records:", {kind: len(records) for kind, records in history.items()})
    errors = [(kind, r["error"]["sqlstate"]) for kind, records in history.items() for r in records if "error" in r]
    print("errors:", dict(collections.Counter(errors)))
    print("backups:", [backup["exit_code"] and backup["message"] for backup in history["backup"]])
    written_counts = [int(checker.models[table].row_counts.sum()) for table in ("events", "records")]
    print("written rows:", written_counts, "retained:", history["final"][0]["retained_counts"])
    for rule, count in sorted(checker.check_counts.items()):
        print(f"{rule}: {count} checks, {len(checker.violations[rule])} violations")
        for details in checker.violations[rule][:4]:
            print("   ", str(details)[:600])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory")
    parser.add_argument("--self-test", action="store_true")
    options, progress_cache = parser.parse_args(), {}
    checker = Checker(read_history(options.directory), progress_cache).check_history()
    if not options.self_test:
        print_report(checker)
        return any(checker.violations.values())
    results = []
    for plant_error, rule in PLANTED_ERRORS:
        plant_error(history := read_history(options.directory))
        violations = Checker(history, progress_cache).check_history().violations
        results.append(len(violations[rule]) > len(checker.violations[rule]))
        print(plant_error.__name__, rule, "detected" if results[-1] else "NOT DETECTED", flush=True)
    return not all(results)


if __name__ == "__main__":
    sys.exit(main())
