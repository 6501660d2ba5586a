import pytest

from kubernetes.control_plane import ControlPlane


@pytest.fixture
def control_plane(tmp_path, private_ports, output_directory, exit_stack):
    return ControlPlane(tmp_path / "control-plane", next(private_ports), output_directory, exit_stack)
