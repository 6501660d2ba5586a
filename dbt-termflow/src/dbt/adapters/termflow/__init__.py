"""The dbt adapter for Termflow. docs/dbt.md describes its use."""

from dbt.adapters.base import AdapterPlugin
from dbt.adapters.termflow.adapter import TermflowAdapter
from dbt.adapters.termflow.connections import TermflowCredentials
from dbt.include.termflow import PACKAGE_PATH

# dbt's own base class does not match the protocol that this parameter declares.
Plugin = AdapterPlugin(TermflowAdapter, TermflowCredentials, PACKAGE_PATH)  # type: ignore[arg-type]
