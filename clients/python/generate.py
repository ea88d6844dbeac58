"""Generates the gRPC code from the repository's proto/ directory, straight into the wheel.

A source package gets a copy of the .proto files instead, so that it can build a wheel by itself.
"""

from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Generate(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        project = Path(self.root)
        is_source_package = (project / "PKG-INFO").exists()
        root = (project if is_source_package else project.parent.parent) / "proto"
        sources = sorted(map(str, root.rglob("*.proto")))
        if not sources:
            raise FileNotFoundError(f"no .proto file in {root}: install from a whole checkout")
        self._output = TemporaryDirectory()
        if self.target_name == "sdist":
            build_data["force_include"] |= {it: str(Path(it).relative_to(root.parent)) for it in sources}
            return
        outputs = [f"--{kind}_out={self._output.name}" for kind in ("python", "pyi", "grpc_python")]
        if protoc.main(["protoc", f"--proto_path={root}", *outputs, *sources]) != 0:
            raise RuntimeError("protoc failed")
        build_data["force_include"][f"{self._output.name}/meridian/v1"] = "meridian/v1"

    def finalize(self, version: str, build_data: dict[str, Any], artifact_path: str) -> None:
        self._output.cleanup()
