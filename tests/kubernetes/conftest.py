import pytest

from kubernetes.control_plane import ControlPlane
from kubernetes.nodes import Nodes


@pytest.fixture
def control_plane(tmp_path, private_ports, output_directory, exit_stack):
    return ControlPlane(tmp_path / "control-plane", next(private_ports), output_directory, exit_stack)


@pytest.fixture
def nodes(tmp_path, private_ports, output_directory, exit_stack):
    return Nodes(tmp_path, next(private_ports), output_directory, exit_stack)
