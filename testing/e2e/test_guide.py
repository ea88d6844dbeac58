"""The integration guide's commands run as they are written, and print what it says."""

import os
import re
import subprocess
from pathlib import Path

GUIDE = Path(__file__).parents[2] / "docs/integration.md"
SEQUEL = GUIDE.with_name("ledger-change.md")


def blocks(language):
    return "".join(
        re.findall(
            rf"^```{language}\n(.*?)^```$", GUIDE.read_text() + SEQUEL.read_text(), re.MULTILINE | re.DOTALL
        )
    )


def test_the_guide_leads_from_a_certificate_to_a_reconciled_day(lab):
    folder = lab.folder.parent
    (folder / "bin").mkdir()
    (folder / "bin/meridian").symlink_to(Path(lab.program).resolve())
    env = os.environ | {"PATH": f"{folder}/bin:{os.environ['PATH']}"}
    shell = ["bash", "-euo", "pipefail", "-c", blocks("sh")]
    result = subprocess.run(shell, cwd=folder, env=env, stdout=subprocess.PIPE, text=True, timeout=300)
    assert "opened with" in blocks("text")
    assert (result.stdout, result.returncode) == (blocks("text"), 0)


def test_the_example_of_a_restore_takes_the_numbered_steps_in_their_order():
    """The test above runs that example, in which an invoice is paid twice if the order is wrong."""
    section = SEQUEL.read_text()
    steps = re.findall(r"^(\d\. )\*\*(.*?)\*\*", section, re.MULTILINE)
    taken = re.findall(r"^# (\d\. .*)", section, re.MULTILINE)
    assert len(steps) == len(taken) > 0
    for step, comment in zip(steps, taken, strict=True):
        assert "".join(step).startswith(comment)


def test_an_answer_that_is_no_page_leaves_the_feed_readers_books_alone(tmp_path):
    """A proxy's 4xx may have an empty body, for which jq 1.6 reports success whatever its filter is."""
    reader = re.findall(r"^read_feed\(\) \{.*?^\}", blocks("sh"), re.MULTILINE | re.DOTALL)[0]
    books = '{"next": "cursor", "postings": []}'
    (tmp_path / "books.json").write_text(books)
    for body in ["", "<html>", '{"reason": "forbidden"}']:
        script = f"call() {{ printf %s '{body}'; }}\n{reader}\nread_feed"
        assert subprocess.run(["bash", "-c", script], cwd=tmp_path).returncode != 0, body
        assert (tmp_path / "books.json").read_text() == books
