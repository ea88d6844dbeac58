"""The integration guide's commands run as they are written, and print what it says."""

import os
import re
import subprocess
from pathlib import Path

GUIDE = Path(__file__).parents[2] / "docs/integration.md"


def blocks(language):
    return "".join(re.findall(rf"^```{language}\n(.*?)^```$", GUIDE.read_text(), re.MULTILINE | re.DOTALL))


def test_the_guide_leads_from_a_certificate_to_a_reconciled_day(lab):
    folder = lab.folder.parent
    (folder / "bin").mkdir()
    (folder / "bin/meridian").symlink_to(Path(lab.program).resolve())
    env = os.environ | {"PATH": f"{folder}/bin:{os.environ['PATH']}"}
    shell = ["bash", "-euo", "pipefail", "-c", blocks("sh")]
    result = subprocess.run(shell, cwd=folder, env=env, stdout=subprocess.PIPE, text=True, timeout=300)
    assert "opened with" in blocks("text")
    assert (result.stdout, result.returncode) == (blocks("text"), 0)
