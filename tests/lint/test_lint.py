"""Checks new Python and shell files, and the links of the manual."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.cpu_load(1)

# The files of this commit are exempt.
BASE_COMMIT = "9ed61b1f"
TEST_PATH = re.compile(r"tests/(?!support/)|reproductions/|.*/src/test/")


def run_git(*arguments):
    return subprocess.check_output(["git", *arguments, "-z"], text=True).split("\0")[:-1]


def list_new_files(suffix, interpreter_pattern):
    """Returns the new files that have suffix, or whose first line names a matching interpreter."""
    names = run_git("diff", "--name-only", "--find-renames", "--diff-filter=A", BASE_COMMIT)
    names += run_git("ls-files", "--others", "--exclude-standard")
    shebang = re.compile(rb"#!.*\b" + interpreter_pattern + rb"\b")
    return [
        name for name in names if name.endswith(suffix) or "." not in Path(name).name and shebang.match(read_file(name))
    ]


def read_file(name):
    return Path(name).read_bytes() if Path(name).is_file() else b""


def run_checker(name, *arguments):
    result = subprocess.run([Path(sys.executable).with_name(name), *arguments], capture_output=True, text=True)
    if result.returncode != 0:
        pytest.fail(result.stdout + result.stderr, pytrace=False)


def test_new_python_passes_ruff():
    run_checker("ruff", "check", "--no-cache", "--output-format=concise", *list_new_files(".py", rb"python3?"))


def test_new_python_source_passes_mypy():
    names = [name for name in list_new_files(".py", rb"python3?") if not TEST_PATH.match(name)]
    run_checker("mypy", "--config-file=tests/lint/mypy.ini", *(name for name in names if not name.startswith("dbt-")))


def test_dbt_adapter_passes_mypy():
    python_path = os.environ["TERMFLOW_DBT_DIRECTORY"] + "/bin/python"
    run_checker("mypy", "--config-file=dbt-termflow/pyproject.toml", "--python-executable", python_path)


def test_new_shell_scripts_pass_shellcheck():
    run_checker("shellcheck", "--external-sources", ".ci/run", *list_new_files(".sh", rb"(ba)?sh"))


def test_manual_has_no_broken_link_or_anchor():
    run_checker("lychee", "--offline", "--include-fragments", "--no-progress", "README.md", "docs", "tests/README.md")
