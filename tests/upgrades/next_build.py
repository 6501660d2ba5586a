"""Derives the build of a next feature version from this checkout's build, by recompiling four patched files."""

import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

# A node of the next build prints this once, when it has decoded the new component from another process.
NEW_COMPONENT_MESSAGE = "received Heartbeat.senderPid"
NEW_PLAN_NODE = "Window"


def replace_once(pattern: str, replacement: str | Callable[[re.Match[str]], str], source: str) -> str:
    patched, match_count = re.subn(pattern, replacement, source, flags=re.DOTALL)
    if match_count != 1:
        raise RuntimeError(f"{pattern!r} has {match_count} matches instead of 1; update {__file__}")
    return patched


def raise_feature_version(source: str, version: int) -> str:
    return replace_once(r"int LATEST = \d+;", f"int LATEST = {version};", source)


def raise_disk_formats(source: str, version: int) -> str:
    """Gives every format one more version, so that a node can go back only if each writer is gated."""
    source = replace_once(r"this\.version = version;", "this.version = version + 1;", source)
    return replace_once(
        r"this\.featureVersions = featureVersions;",
        "this.featureVersions = new java.util.HashMap<>(featureVersions);"
        f"this.featureVersions.put(version + 1, {version});",
        source,
    )


def add_plan_node(source: str, version: int) -> str:
    """With another stored name, the node is a subtype that this checkout's build cannot decode."""
    annotations = f'@StoredName("Next{NEW_PLAN_NODE}") @io.termflow.core.schema.Since({version})'
    return replace_once(rf'@StoredName\("{NEW_PLAN_NODE}"\)', annotations, source)


def add_message_component(source: str, version: int) -> str:
    """Keeps the former constructor, so that the callers need no recompilation."""

    def extend_record(match: re.Match[str]) -> str:
        components = re.sub(r"@[\w.]+(\([^)]*\))?", "", match["components"])
        names = ", ".join(re.findall(r"(\w+)\s*(?:,(?![^<]*>)|$)", components))
        return f"""
            record Heartbeat({match["components"]},
                @Added @io.termflow.core.schema.Since(value = {version}, isOptional = true) long senderPid)
            {match["interfaces"]} {{
              public Heartbeat({components}) {{
                this({names}, ProcessHandle.current().pid());
              }}
              public Heartbeat {{
                if (senderPid != 0 && senderPid != ProcessHandle.current().pid()
                    && System.setProperty("has.sender.pid", "true") == null) {{
                  System.err.println("{NEW_COMPONENT_MESSAGE}");
                }}
              }}"""

    return replace_once(
        r"record Heartbeat\((?P<components>.*?)\)\s+(?P<interfaces>implements [^{]*)\{", extend_record, source
    )


PATCHES = {
    "FeatureVersion": raise_feature_version,
    "DiskFormat": raise_disk_formats,
    "PlanNode": add_plan_node,
    "MembershipMessage": add_message_component,
}


def find_source(class_name: str) -> Path:
    (path,) = Path.cwd().glob(f"termflow-*/src/main/java/**/{class_name}.java")
    return path


def read_latest_version() -> int:
    (version,) = re.findall(r"int LATEST = (\d+);", find_source("FeatureVersion").read_text())
    return int(version)


def create_next_build(directory: Path) -> None:
    """Writes bin/ and lib/ into directory."""
    script = 'source bin/common.sh && find_java && find_libraries current && echo "$java_home:$library_directory"'
    java_home, library_directory = map(Path, subprocess.check_output(["bash", "-c", script], text=True)[:-1].split(":"))
    shutil.copytree("bin", directory / "bin")
    (directory / "lib").mkdir()
    for jar in library_directory.iterdir():
        (directory / "lib" / jar.name).symlink_to(jar)

    (directory / "sources").mkdir()
    for class_name, patch in PATCHES.items():
        patched = patch(find_source(class_name).read_text(), read_latest_version() + 1)
        (directory / f"sources/{class_name}.java").write_text(patched)
    compiler = [java_home / "bin/javac", "-proc:none", "-cp", f"{library_directory}/*", "-d", directory / "classes"]
    subprocess.run([*compiler, *(directory / "sources").iterdir()], check=True)

    for class_name in PATCHES:
        module_name = find_source(class_name).relative_to(Path.cwd()).parts[0]
        (jar,) = (directory / "lib").glob(f"{module_name}-[0-9]*.jar")
        content = jar.read_bytes()
        jar.unlink()  # The link's target belongs to this checkout's build.
        jar.write_bytes(content)
        classes = directory / "classes"
        files = [*classes.rglob(f"{class_name}.class"), *classes.rglob(f"{class_name}$*.class")]
        relative_files = [file.relative_to(classes) for file in files]
        subprocess.run([java_home / "bin/jar", "uf", jar, *relative_files], cwd=classes, check=True)
