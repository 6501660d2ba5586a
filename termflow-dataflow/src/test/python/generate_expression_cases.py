"""Prints random expressions with PostgreSQL's results, for PostgresConformanceTest.

usage: generate_expression_cases.py CONNECTION_STRING SEED CASE_COUNT

Each line is [zone, expression, result type or SQLSTATE, result text]. An expression is
[name, argument, ...] or a value: "TYPE:TEXT", "TYPE" for NULL, "?:TEXT" for a quoted
literal and "#:TEXT" for a number token.
"""

import json
import random
import sys

import psycopg

ZONES = ["UTC", "UTC", "America/New_York", "Asia/Kolkata", "Australia/Lord_Howe"]
TIMES = [
    "2024-02-29 12:34:56.789", "2021-03-14 02:30:00", "2021-11-07 01:30:00", "1999-12-31 23:59:59.999999",
    "1969-12-31T23:59:59.5Z", "2027-01-31 00:00:00+05:30", "2020-12-31", "2000-01-01 00:00:00.0000005-08",
    "0044-03-15 10:00:00 BC", "Jan 8, 1999 4:05 PM", "8 March 2021 24:00", "20210704T101112", "epoch",
    "12/25/2020 01:02:03 PST", "2021-06-01 12:00 Europe/Paris", "2021/3/4 5:6:7 +0130", "2023-02-29",
    "Thu Nov 4 10:00:00 2021", "17-Nov-2021", "2021-01-01 25:00:00", "2021-01-01 00:00:60", "x",
    "2021-01-01 10:00:00 GMT+2", "2021-01-01 10:00:00+16", "2021-01-01 +02", "9999-12-31 23:59:59",
]
VALUES = {
    "bool": ["t", "f", "yes", " OFF "],
    "int2": ["0", "1", "-1", "7", "100", "32767", "-32768"],
    "int4": ["0", "1", "-1", "2", "3", "10", "-7", "46341", "2147483647", "-2147483648"],
    "int8": ["0", "-1", "5", "4294967296", "9007199254740993", "9223372036854775807", "-9223372036854775808"],
    "float4": ["0", "-0", "0.1", "2.5", "1e6", "16777216", "3.4e38", "1e-45", "NaN", "-Infinity"],
    "float8": ["0", "-0", "0.1", "2.5", "-3.5", "1e15", "1e23", "1e308", "5e-324", "0.00001", "NaN", "Infinity"],
    "numeric": ["0", "0.00", "1.50", "-2.5", "10000", "0.0001", "1e20", "123456789012345678901234.5678", "-.999"],
    "numeric(9,2)": ["0", "1.5", "-0.005", "9999999.99", "12.345"],
    "numeric(18,6)": ["-999999999999.999999", "0.000001", "2"],
    "numeric(30,4)": ["1e25", "-7.25"],
    "text": ["", "a", "abc", "Hello, wörld", "  a b  ", "a,b,,c", "%", "a_c", "😀é", "12", " -1.5e2", "aXbxc", "it's\\"],
    "varchar(3)": ["ab", "abcd"],
    "date": TIMES,
    "timestamp": TIMES,
    "timestamptz": TIMES,
    "interval": [
        "0", "1 day", "24 hours", "1 mon", "30 days", "-1 mon 2 days -03:04:05.6", "1.5 years", "1.75 months",
        "5 minutes", "10s", "1 2:03:04", "1-2", "P1Y2M3DT4H5M6.5S", "@ 1 hour 3 sec ago", "2.5 weeks", "1d12h",
        "100:00", "2:03.5", "1 ms 1 us", "1 day 1 day", "1 lightyear", "-1 +02:00", "- 3 days", "PT0.5H", "1:60",
    ],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "{00EEBC999C0B4EF8BB6D6BB9BD380A11}", "a0eebc99-"],
    "jsonb": [
        '{"b":[1,2.50,{"c":null}],"a":"x\\n\\"é","aa":true}', '{"a":{"b":1e2},"a b":[]}', '[1,"a",[2,3],{"a":1}]',
        "[]", "{}", "1.0", "1", '"a"', "null", "true", "[1]", '{"aa":true}', "{a:1}", '"\\u0000"', "01", "[1,]",
    ],
}
GROUPS = {
    "int": ["int2", "int4", "int8"],
    "dec": ["numeric", "numeric(9,2)", "numeric(18,6)", "numeric(30,4)"],
    "time": ["date", "timestamp", "timestamptz"],
    "any": list(VALUES),
}
GROUPS["exact"] = GROUPS["int"] + GROUPS["dec"]
GROUPS["number"] = GROUPS["exact"] + ["float4", "float8"]
OPTIONS = {
    "small": ("int4", ["-3", "-1", "0", "1", "2", "3", "5", "12", "30"]),
    "year": ("int4", ["2024", "1999", "-5", "0"]),
    "unit": ("text", "microseconds milliseconds second minute hour day week month quarter year decade century millennium x".split()),
    "field": ("text", "epoch dow isodow doy isoyear timezone timezone_hour timezone_minute".split()),
    "zone": ("text", ["UTC", "europe/berlin", "America/New_York", "PST", "+02", "UTC-5:30", "Nowhere"]),
    "like": ("text", ["%", "a%", "%c", "_", "a_c", "%b%c", "a\\_c", "\\%", "%É", "__", "h%L%", "%,_,%", ""]),
    "similar": ("text", ["%(b|x)%", "a_c", "[a-c]+", "a.c", "[[:alpha:]]{3}", "(a|ab)c?", "\\%"]),
    "regex": ("text", ["a", "^a.c$", "(?:a|ab)(c)?", "(a|ab)(c|bc)?", "\\w+", "\\s*", "[[:upper:]]", "x*", "(\\d)\\.(\\d)", "[^,]+?,", "(", "b{1,2}", "\\yb", "[]a]"]),
    "replacement": ("text", ["", "<\\&>", "\\2\\1", "\\\\x"]),
    "flags": ("text", ["g", "i", "gi", ""]),
    "escape": ("text", ["a", "\\", "", "ab"]),
    "format": ("text", ["%s and %L", "100%% %s", "%s%s%s"]),
    "key": ("text", ["a", "b", "aa", "a b", "0", "-1"]),
    "path": ("?", ["{a}", "{b,2,c}", "{a,b}", "{2,-1}", "{}", '{"a b"}', "{a,aa}"]),
    "template": ("text", [
        "YYYY-MM-DD HH24:MI:SS.US", "FMDay, FMMonth DDth YY", "DY MON day month D ID", "HH12:MI am MS FF2 SSSS",
        'IYYY-"W"IW Q CC J DDD WW W BC', "OF TZH:TZM", "yyyymmdd", "",
    ]),
    "duration": ("text", ["HH24:MI:SS", "YYYY MM DD HH", "FMHH24 MS"]),
    "digits": ("text", ["999", "9,999.99", "FM9G999D90", "0999.9", "FM990.99", "S99.9", "$9,999,990.00", "FM999.99%", "9.99"]),
}
PARSED_TIMES = [
    ("2021-03-04 05:06:07.89", "YYYY-MM-DD HH24:MI:SS.MS"), ("05 Dec 2000", "DD Mon YYYY"), ("20210304", "YYYYMMDD"),
    ("3/4/21 12:30 am", "MM/DD/YY HH12:MI AM"), ("2021-03-04T05:06-03:30", 'YYYY-MM-DD"T"HH24:MITZH:TZM'),
    ("2021-02-30", "YYYY-MM-DD"), ("2020 366", "YYYY DDD"), ("March 3rd, 2021", "Month DDth, YYYY"), ("2021-x", "YYYY-MM"),
]
# Result group, names, arguments. "same" repeats the type of the previous argument.
SIGNATURES = """
number; + - * / % ; number number
number; + - * / % div mod gcd lcm; exact exact
number; - abs sign floor ceil round trunc; number
number; round trunc; exact small
number; sqrt ln log scale min_scale trim_scale; dec
float8; sqrt degrees radians; number
numeric; power; dec small
numeric; log; dec dec
int4; width_bucket; exact exact exact small
int; & | #; int int
int; << >>; int small
bool; = <> < <= > >= is_not_distinct; any same
bool; = <> < <= > >=; number number
bool; = < >=; time time
bool; in; number number number number
bool; in; any same same same
bool; and or; bool bool bool
bool; not; bool
bool; is_null; any
any; coalesce greatest least nullif; any same
number; coalesce greatest least nullif; number number
time; coalesce greatest nullif; time time
number; case; bool number bool number number
text; case; bool text text
text; || concat; any any
text; concat_ws; text any any
text; format; format any any
text; lower upper initcap reverse md5 btrim ltrim rtrim quote_literal; text
int4; length octet_length bit_length ascii; text
text; left right repeat lpad rpad substr; text small
text; substr; text small small
text; lpad rpad; text small text
text; btrim ltrim rtrim; text text
text; replace translate; text text text
text; split_part overlay; text text small
text; chr to_hex; small
int4; strpos; text text
bool; starts_with; text text
bool; ~~ ~~* !~~ !~~*; text like
text; like_escape; like escape
bool; similar; text similar
bool; ~ ~* !~ regexp_like; text regex
text; substring regexp_substr; text regex
int4; regexp_count; text regex
text; regexp_replace; text regex replacement flags
time; + -; time interval
time; + -; date small
interval; - age; time time
interval; + -; interval interval
interval; * /; interval number
interval; - justify_days justify_hours justify_interval; interval
time; date_trunc; unit time
time; date_trunc; unit time zone
interval; date_trunc; unit interval
time; date_bin; interval time time
number; extract date_part; unit time
number; extract date_part; field time
number; extract; unit interval
number; extract; field interval
time; timezone; zone time
time; to_timestamp; int4
time; make_date; year small small
time; make_timestamp make_timestamptz; year small small small small small
time; make_timestamptz; year small small small small small zone
interval; make_interval; small small small small small small small
text; to_char; time template
text; to_char; interval duration
text; to_char; exact digits
text; to_char; float8 digits
jsonb; ->; jsonb key
jsonb; ->; jsonb small
jsonb; #>; jsonb path
text; ->>; jsonb key
text; #>>; jsonb path
text; jsonb_extract_path_text; jsonb key key
text; jsonb_typeof jsonb_array_length; jsonb
bool; ?; jsonb key
bool; ?| ?&; jsonb path
bool; @> <@; jsonb jsonb
jsonb; ||; jsonb jsonb
jsonb; jsonb_build_array jsonb_build_object; key any
"""
RULES = [[part.split() for part in line.split(";")] for line in SIGNATURES.strip().splitlines()]


def generate_value(type_name):
    if random.random() < 0.06:
        return type_name
    text = random.choice(VALUES[type_name])
    if random.random() < 0.4:
        if type_name in GROUPS["int"]:
            text = str(random.randint(-300, 300))
        elif type_name in GROUPS["number"]:
            text = f"{random.uniform(-1, 1) * 10 ** random.randint(-3, 6):.{random.choice([0, 1, 3, 9, 15])}f}"
        elif type_name in GROUPS["time"]:
            fields = [random.randint(*bounds) for bounds in [(1971, 2036), (1, 12), (1, 28), (0, 23), (0, 59), (0, 59)]]
            text = "{}-{:02}-{:02} {:02}:{:02}:{:02}".format(*fields)
    if type_name in ("int4", "numeric") and random.random() < 0.4:
        return f"#:{text}"
    return f"{type_name}:{text}"


def generate_argument(group, depth):
    if group in OPTIONS:
        type_name, texts = OPTIONS[group]
        return f"{type_name}:{random.choice(texts)}"
    rules = [rule for rule in RULES if rule[0] == [group]]
    if rules and depth > 0 and random.random() < 0.3:
        return generate_call(random.choice(rules), depth - 1)
    return generate_value(random.choice(GROUPS.get(group, [group])))


def generate_call(rule, depth):
    groups = list(rule[2])
    if "same" in groups:
        groups = [random.choice(GROUPS["any"])] * len(groups)
    call = [random.choice(rule[1])] + [generate_argument(group, depth) for group in groups]
    if "same" in rule[2] and isinstance(call[2], str) and ":" in call[2] and random.random() < 0.3:
        call[2] = "?:" + call[2].split(":", 1)[1]
    return call


def generate_expression():
    choice = random.random()
    if choice < 0.12:
        return ["cast", generate_argument("any", 1), random.choice(GROUPS["any"])]
    if choice < 0.18:
        return ["cast", generate_argument("number", 1), random.choice(GROUPS["number"])]
    if choice < 0.19:
        return [random.choice(["to_date", "to_timestamp"])] + [f"text:{text}" for text in random.choice(PARSED_TIMES)]
    if choice < 0.20:
        operands = [f"numeric:{random.uniform(0, 20):.{random.randint(0, 4)}f}" for _ in range(2)]
        return random.choice([["power", *operands], ["exp", operands[0]]])
    if choice < 0.22:
        quotient = ["/", generate_argument("dec", 0), generate_argument("exact", 0)]
        return ["round", quotient, generate_argument("small", 0)]
    return generate_call(random.choice(RULES), 2)


def format_sql(expression):
    if isinstance(expression, str):
        type_name, separator, text = expression.partition(":")
        quoted = "'" + text.replace("'", "''") + "'" if separator else "NULL"
        return {"#": f"({text})", "?": quoted}.get(type_name, f"{quoted}::{type_name}")
    name = expression[0]
    if name == "cast":
        return f"({format_sql(expression[1])})::{expression[2]}"
    operands = [format_sql(operand) for operand in expression[1:]]
    forms = {
        "and": "({} AND {} AND {})", "or": "({} OR {} OR {})", "not": "(NOT {})", "is_null": "({} IS NULL)",
        "in": "({} IN ({}, {}, {}))", "is_not_distinct": "({} IS NOT DISTINCT FROM {})", "similar": "({} SIMILAR TO {})",
        "extract": "pg_catalog.extract({}, {})",
        "case": "CASE " + "WHEN {} THEN {} " * (len(operands) // 2) + "ELSE {} END",
    }
    if name in forms:
        return forms[name].format(*operands)
    if name[0].isalpha():
        return f"{name}({', '.join(operands)})"
    return f"({' '.join(operands[:-1])} {name} {operands[-1]})"


def main():
    connection = psycopg.connect(sys.argv[1], autocommit=True)
    random.seed(int(sys.argv[2]))
    for _ in range(int(sys.argv[3])):
        zone, expression = random.choice(ZONES), generate_expression()
        connection.execute(f"SET TIME ZONE '{zone}'")
        try:
            result = connection.execute("SELECT " + format_sql(expression)).pgresult
            text = result.get_value(0, 0)
            outcome = [result.ftype(0), None if text is None else text.decode()]
        except psycopg.Error as error:
            outcome = [error.sqlstate, None]
        print(json.dumps([zone, expression, *outcome], ensure_ascii=False, separators=(",", ":")))


if __name__ == "__main__":
    main()
