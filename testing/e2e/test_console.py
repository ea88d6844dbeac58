"""The console, in a real browser, before real labs."""

import json
import os
import re
import shutil
import subprocess
import threading
import urllib.error
import urllib.request
import uuid
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import PATIENCE_SECONDS, Lab
from playwright.sync_api import Browser, Locator, expect, sync_playwright

expect.set_options(timeout=PATIENCE_SECONDS * 1000)

LINK = re.compile(r"(http://127\.0\.0\.1:\d+)/console/#(\w+)")
TRANSFER = {"id": "975835de-1c97-46ce-8000-0a0000000001", "debit": "1", "credit": "2", "amount": "1"}


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which(os.environ.get("CHROMIUM", "chromium")))


@contextmanager
def visit(browser, address, **options):
    """The page must throw nothing, and ask for nothing from anywhere else."""
    with browser.new_context(**options) as context:
        page = context.new_page()
        mishaps: list[object] = []
        home = address[: address.index("/console") + 1]
        page.on("pageerror", mishaps.append)
        page.on("request", lambda request: request.url.startswith(home) or mishaps.append(request.url))
        page.on("console", lambda line: "Content Security Policy" in line.text and mishaps.append(line.text))
        page.goto(address)
        yield page
        assert mishaps == []


@contextmanager
def link_from(*words):
    """Runs `meridian WORDS`, and gives the link that it prints."""
    command = [os.environ["MERIDIAN"], *words]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            assert process.stdout
            link = next(filter(None, map(LINK.search, process.stdout)))
            threading.Thread(target=process.stdout.read, daemon=True).start()
            yield link
        finally:
            process.terminate()


def door_to(lab):
    return link_from("console", "--cluster", lab.folder / "lab.json")


def press(page, button):
    page.get_by_role("button", name=button).click()


def look_up(page, what):
    page.get_by_role("search").get_by_role("textbox").fill(what)
    press(page, "Look up")
    return page.locator("#found")


def refusing_site(page):
    expect(page.locator("#verdict")).to_contain_text("serves alone")
    return "b" if "Site A serves alone" in page.inner_text("#verdict") else "a"


def test_a_link_that_is_cut_from_the_demos_console_goes_degraded_and_returns_once_healed(browser):
    with link_from("demo", "--rate", "200") as link, visit(browser, link[0]) as page:
        verdict, between_sites = page.locator("#verdict"), page.locator('[data-link="a:b"]')
        expect(verdict).to_contain_text("Both sites serve")
        expect(page.locator("#rate-legend")).to_contain_text(re.compile(r"[1-9]\d+ settled"))
        expect(page.locator("#latency-legend")).to_contain_text(re.compile(r"\d m?s p99"))
        expect(page.locator("#hottest li").first).to_be_visible()
        expect(page.locator("#cutoff")).to_contain_text("the books balance")

        press(page, "Cut the link")
        expect(between_sites).to_have_attribute("data-state", "cut")
        expect(verdict).to_contain_text("degraded")
        site = refusing_site(page)
        expect(page.locator(f'.site[data-site="{site}"]')).to_contain_text("which holds the grant")
        expect(page.locator("#timeline")).to_contain_text(f"Site {site.upper()} began to refuse calls")

        page.get_by_label("As seen by").select_option(f"{site}1")
        expect(verdict).to_contain_text(f"Site {site.upper()} refuses calls")
        expect(look_up(page, "1")).to_contain_text(f"{site}1 cannot say")

        press(page, "Heal the link")
        expect(verdict).to_contain_text("Both sites serve")
        expect(between_sites).to_have_attribute("data-state", "up")
        expect(page.locator("#timeline")).to_contain_text("The grant is released")
        expect(look_up(page, "1")).to_contain_text("Balance")


def test_planned_work_is_shown_as_planned(browser, lab):
    lab.run("up", "--sample", "10")
    with door_to(lab) as link, visit(browser, link[0]) as page:
        verdict, site_a = page.locator("#verdict"), page.locator('.site[data-site="a"]')
        lab.operate("drain", "a")
        expect(verdict).to_contain_text("Site A is drained")
        expect(site_a.locator("li", has_text="drained")).to_have_count(3)
        expect(look_up(page, "1")).to_contain_text("Balance")
        lab.operate("evict", "a")
        expect(verdict).to_contain_text("An operator has evicted site A")
        lab.run("stop", "a1")
        expect(site_a.locator("li", has_text="a1")).to_contain_text("stopped")
        expect(page.locator("#timeline")).to_contain_text("has stopped, as planned")


def test_the_console_outlives_the_site_that_it_was_watching_however_many_machines_that_has(browser, lab):
    lab.run("up", "--machines", "5")
    with door_to(lab) as link, visit(browser, link[0]) as page:
        expect(page.locator(".nodes li")).to_have_count(10)
        page.get_by_label("As seen by").select_option("a5")
        press(page, "Kill site A")
        expect(page.locator("#verdict")).to_contain_text("Site B serves alone")
        expect(page.locator('.site[data-site="a"] li', has_text="no answer")).to_have_count(5)
        press(page, "Start site A")
        expect(page.locator("#verdict")).to_contain_text("Both sites serve")


def test_two_faults_at_once_are_not_told_as_a_third(browser, lab):
    lab.run("up")
    lab.run("cut", "a3:all")
    lab.run("cut", "b3:a")
    with door_to(lab) as link, visit(browser, link[0]) as page:
        lines = page.locator("#timeline li span")
        expect(lines.filter(has_text="a1, a2, site B and the witness lost contact with a3")).to_be_visible()
        expect(lines.filter(has_text=re.compile("witness lost contact with site A"))).to_have_count(0)


def test_an_old_picture_is_never_shown_as_current(browser, lab):
    lab.run("up")
    with browser.new_page() as page:
        with door_to(lab) as link:
            page.goto(link[0])
            expect(page.locator("#verdict")).to_contain_text("Both sites serve")
            lab.run("pause", "all")
            expect(page.locator("#verdict")).to_contain_text("No node answers")
            expect(page.locator("main")).to_have_class("stale")
            lab.run("resume", "all")
            expect(page.locator("main")).not_to_have_class("stale")
        expect(page.locator("#verdict")).to_contain_text("lost its connection")
        expect(page.locator("main")).to_have_class("stale")


def test_transfers_and_accounts_are_looked_up_to_the_last_digit(browser, lab, tmp_path):
    accounts = tmp_path / "accounts.csv"
    accounts.write_text(f"account,member,opening_balance,overdraft_limit\n1,7,{2**63 - 1},0\n2,8,0,0\n")
    lab.run("up", "--accounts", accounts)
    lab.ask("a", "POST", "/v1/transfers", TRANSFER)
    with door_to(lab) as link, visit(browser, link[0]) as page:
        expect(page.locator("#cutoff")).to_contain_text("None has been taken")
        expect(look_up(page, TRANSFER["id"])).to_contain_text("settled")
        page.locator("#found").get_by_role("button", name="1").click()
        expect(page.locator("#found")).to_contain_text("9,223,372,036,854,775,806")
        expect(look_up(page, "3")).to_contain_text("no such account")
        expect(look_up(page, "../status")).to_contain_text("neither")
        lab.ask("b", "POST", "/v1/cutoffs")
        expect(page.locator("#cutoff")).to_contain_text("cut-off 1, over 2 members")


def test_the_business_is_shown_and_users_text_stays_text(browser, lab, tmp_path):
    markup = "<img src=x><b>bold</b>"
    accounts = tmp_path / "accounts.csv"
    accounts.write_text("account,member,opening_balance,overdraft_limit\n1,7,5000,0\n2,8,0,0\n")
    lab.run("up", "--accounts", accounts)
    lab.ask("a", "POST", "/v1/transfers", {**TRANSFER, "amount": "1200", "reference": markup})
    lab.operate("cutoff", "take")
    for _ in range(50):
        lab.ask("a", "POST", "/v1/transfers", {**TRANSFER, "id": str(uuid.uuid4())})
    with door_to(lab) as link, visit(browser, link[0]) as page:
        members, statement, approvals = map(page.locator, ["#members", "#statement", "#approvals"])
        seven = members.locator("tr", has_text="member 7").locator("td")
        at_first = ["member 7", "3,800", "0", "-1,200", "1,200", "0", "0", "5,000", "0"]
        expect(seven).to_have_text(at_first)
        lab.operate("cutoff", "take")
        expect(page.locator("#cutoff b")).to_have_text("Cut-off 2")
        expect(seven).to_have_text(["member 7", "3,750", "3,800", "-50", "50", "0", "0", "0", "0"])
        page.locator("#cutoffs").get_by_role("button", name="1").click()
        expect(seven).to_have_text(at_first)
        press(page, "member 8")
        expect(page.locator("#found b")).to_have_text("1,250")
        lab.operate("members", "stop-debits", "8")
        expect(look_up(page, "member 8")).to_contain_text("debits stopped")
        lab.operate("members", "set-cap", "7", "--cap", "2000", "--warn-below", "800")
        expect(look_up(page, "member 7")).to_contain_text("Headroom750 low")

        look_up(page, "1")
        expect(statement.locator("tbody tr")).to_have_count(50)
        press(page, "Older postings")
        expect(statement.locator("tr", has_text=markup)).to_contain_text("-1,200")

        last_backup = page.locator("#duties dd").first
        expect(last_backup).to_contain_text("none")
        lab.operate("backup", "take", "--to", tmp_path / "backups")
        expect(last_backup).to_have_text(re.compile(r"^\d{4}-\d\d-\d\d .*, \d+ minutes? ago"))
        expect(members).to_contain_text("The issuer's position is -5,000")
        expect(page.locator("#disks tbody tr").first).to_contain_text(re.compile(r"\d GB"))

        expect(approvals).to_contain_text("The two-person rule is off")
        proposal = lab.ask("a", "POST", "/v1/proposals", {"acts": [markup]})["proposal"]
        expect(approvals.locator("li", has_text=f"Proposal {proposal}")).to_contain_text(markup)
        expect(page.locator("#audit")).to_contain_text(f"propose: {markup}")
        expect(page.locator("main img")).to_have_count(0)
        page.screenshot(path=tmp_path / "console.png", full_page=True, caret="initial")
        lab.ask("a", "POST", f"/v1/proposals/{proposal}/cancel")
        expect(approvals).to_contain_text("Nothing is waiting")


def up_with_three_accounts(lab: Lab, balance: int = 5000) -> None:
    accounts = lab.folder.parent / "accounts.csv"
    accounts.write_text(
        f"account,member,opening_balance,overdraft_limit\n1,7,{balance},0\n2,8,0,0\n3,9,0,0\n"
    )
    lab.run("up", "--accounts", accounts)


def pay(lab: Lab, **fields: object) -> str:
    transfer = str(uuid.uuid4())
    lab.ask("a", "POST", "/v1/transfers", {**TRANSFER, "id": transfer, **fields})
    return transfer


def fact(panel: Locator, name: str) -> Locator:
    return panel.locator(f'dt:text-is("{name}") + dd')


def test_a_hold_that_has_ended_is_not_shown_as_held(browser: Browser, lab: Lab) -> None:
    up_with_three_accounts(lab)
    voided, expired, held = (pay(lab, amount="1000", hold_seconds=it) for it in (3600, 1, 3600))
    lab.ask("a", "POST", f"/v1/transfers/{voided}/void", {})
    with door_to(lab) as link, visit(browser, link[0]) as page:
        expect(fact(look_up(page, voided), "Outcome")).to_have_text("voided")
        expect(fact(look_up(page, held), "Outcome")).to_have_text("held")
        for _ in range(PATIENCE_SECONDS):
            if lab.ask("a", "GET", f"/v1/transfers/{expired}")["state"] == "expired":
                break
            page.wait_for_timeout(1000)
        expect(fact(look_up(page, expired), "Outcome")).to_have_text("expired")
        expect(fact(look_up(page, "1"), "Held")).to_have_text("1,000")
        expect(fact(page.locator("#found"), "Available")).to_have_text("4,000")


def test_every_step_and_leg_of_a_payment_is_shown(browser: Browser, lab: Lab) -> None:
    up_with_three_accounts(lab)
    posted = pay(lab, amount="1000", hold_seconds=3600)
    lab.ask("a", "POST", f"/v1/transfers/{posted}/post", {"amount": "600"})
    back = {"return_id": str(uuid.uuid4()), "amount": "200", "code": "AC04"}
    lab.ask("a", "POST", f"/v1/transfers/{posted}/returns", back)
    linked = pay(lab, linked=[{"debit": "1", "credit": "3", "amount": "25"}])
    with door_to(lab) as link, visit(browser, link[0]) as page:
        found = look_up(page, posted)
        expect(fact(found, "Returned")).to_have_text("200")
        steps = ["Hold of 1,000: held", "Post of 600: settled", "Return of 200: settled, code AC04"]
        expect(found.locator("li")).to_contain_text(steps)
        expect(found.locator("li").last).to_contain_text(back["return_id"])
        expect(fact(found, "Transfer")).to_have_text(posted)
        expect(fact(found, "Time")).to_contain_text("UTC")
        page.get_by_role("search").get_by_role("textbox").fill(linked)
        expect(found).to_be_empty()
        expect(fact(look_up(page, linked), "Linked leg 1")).to_have_text("25 to 3")
        look_up(page, "1")
        kinds = ["payment, linked leg 1", "payment", "return, code AC04", "post"]
        expect(page.locator("#statement td:nth-child(3)")).to_have_text(kinds)


def test_a_reference_keeps_its_spaces(browser: Browser, lab: Lab) -> None:
    up_with_three_accounts(lab)
    pay(lab, reference="INV  7   A")
    with door_to(lab) as link, visit(browser, link[0]) as page:
        look_up(page, "1")
        reference = page.locator("#statement td.words")
        expect(reference).to_be_visible()
        assert reference.inner_text() == "INV  7   A"


def test_a_large_position_stays_in_view(browser: Browser, lab: Lab) -> None:
    up_with_three_accounts(lab, 2**63 - 1)
    lab.operate("cutoff", "take")
    pay(lab, amount=str(2**62))
    lab.operate("cutoff", "take")
    with door_to(lab) as link, visit(browser, link[0], viewport={"width": 1280, "height": 2400}) as page:
        expect(page.locator("#members td b").first).to_be_in_viewport(ratio=1)


def test_a_tab_that_outlives_its_ledger_says_so_and_then_forgets_it(
    browser: Browser, lab: Lab, tmp_path: Path
) -> None:
    up_with_three_accounts(lab)
    lab.operate("backup", "take", "--to", tmp_path / "backups")
    for number in range(10):
        lab.ask("a", "POST", "/v1/proposals", {"acts": [f"lost act {number}"]})
    with browser.new_page() as page:
        audit, verdict = page.locator("#audit"), page.locator("#verdict")
        with door_to(lab) as link:
            page.goto(link[0])
            expect(audit).to_contain_text("lost act 9")
            lab.run("restore", "--from", tmp_path / "backups")
            expect(verdict).to_contain_text("The ledger has changed")
            expect(page.locator("main")).to_have_class("stale")
        port = link[1].rpartition(":")[2]
        with link_from("console", "--cluster", lab.folder / "lab.json", "--port", port) as link:
            page.goto(link[0])
            lab.ask("a", "POST", "/v1/proposals", {"acts": ["new act"]})
            expect(audit).to_contain_text("new act")
            expect(audit).not_to_contain_text("lost act")


def test_no_site_is_green_while_full_disks_refuse_transfers(browser: Browser, lab: Lab) -> None:
    lab.run("up", "--sample", "10")
    lab.run("fill-disk", "all", "--leave-mb", "100")
    with door_to(lab) as link, visit(browser, link[0]) as page:
        expect(page.locator("#verdict h1")).to_have_text("degradedThe disks are full")
        expect(page.locator('.site[data-tone="bad"] .badge')).to_have_text(["out of space"] * 2)


def test_whatever_the_status_warns_of_is_shown_and_is_not_green(browser: Browser, lab: Lab) -> None:
    lab.run("up", "--sample", "10")
    with door_to(lab) as link, visit(browser, link[0]) as page:
        verdict = page.locator("#verdict")
        expect(verdict).to_have_attribute("data-tone", "good")
        lab.run("cut", "a:witness")
        lab.run("fill-disk", "a1", "--leave-mb", "100")
        lab.operate("certs", "rotate", "--node", "a2", "--days", "3")
        for words in ["which site a needs", "a1 is down to its reserve", "certificate of a2 expires"]:
            expect(verdict).to_contain_text(words)
        expect(verdict).to_have_attribute("data-tone", "warn")
        status = subprocess.check_output(
            [os.environ["MERIDIAN"], "status", "--json", "--cluster", lab.folder / "lab.json"]
        )
        topics = {warning["topic"] for warning in json.loads(status)["warnings"]}
        assert topics >= {"witness", "disk_space", "certificate"}


def test_a_site_is_told_what_it_lacks(browser: Browser, lab: Lab) -> None:
    lab.run("up", "--sample", "10")
    with door_to(lab) as link, visit(browser, link[0]) as page:
        verdict, site_b = page.locator("#verdict"), page.locator('.site[data-site="b"]')
        lab.run("fill-disk", "b", "--leave-mb", "100")
        expect(page.locator(".site .badge")).to_have_text(["reads only", "out of space"])
        lab.run("kill", "b1")
        lab.run("kill", "b2")
        expect(site_b).to_contain_text("lacks 2 of 3 machines")
        lab.run("cut", "a:b")
        lab.run("kill", "witness")
        expect(verdict).to_contain_text("No site serves")
        expect(verdict).to_contain_text("It reaches neither site B nor the witness")


def test_the_loss_of_both_sites_and_then_of_every_node_is_told_as_it_is(browser: Browser, lab: Lab) -> None:
    up_with_three_accounts(lab)
    for _ in range(51):
        pay(lab)
    with door_to(lab) as link, visit(browser, link[0]) as page:
        verdict, statement = page.locator("#verdict"), page.locator("#statement")
        look_up(page, "1")
        expect(statement.locator("tbody tr")).to_have_count(50)
        lab.run("kill", "a")
        lab.run("kill", "b")
        expect(verdict).to_contain_text("No site serves")
        lab.run("kill", "witness")
        expect(verdict).to_contain_text("No node answers")
        press(page, "Older postings")
        expect(statement).to_contain_text("No node answers")
        expect(statement.locator("tbody tr")).to_have_count(50)
        expect(look_up(page, "1")).to_have_text("No node answers.")


def test_a_machine_that_is_replaced_can_be_chosen(browser: Browser, lab: Lab) -> None:
    lab.run("up", "--sample", "10")
    with door_to(lab) as link, visit(browser, link[0]) as page:
        expect(page.locator("#verdict")).to_contain_text("Both sites serve")
        lab.run("replace", "b3")
        expect(page.locator('option[value="b3"]')).to_be_enabled()


def test_an_approved_proposal_is_shown_and_so_is_its_use(browser: Browser, lab: Lab) -> None:
    up_with_three_accounts(lab)
    lab.operate("certs", "issue", "--operator", "bob")
    lab.operate("approvals", "on")
    funding = ["accounts", "fund", "1", "--amount", "5", "--id", TRANSFER["id"]]
    lab.operate(*funding, "--propose")
    number = lab.ask("a", "GET", "/v1/proposals")["proposals"][0]["proposal"]
    with door_to(lab) as link, visit(browser, link[0]) as page:
        proposal = page.locator("#approvals li")
        expect(proposal.locator(".badge")).to_have_text("awaits approval")
        lab.operate("approvals", "approve", number, "--as", "bob")
        expect(proposal.locator(".badge")).to_have_text("approved")
        expect(proposal).to_contain_text("Approved by bob")
        lab.operate(*funding)
        expect(proposal.locator(".badge")).to_have_text("used")
        too_much = ["accounts", "withdraw", "2", "--amount", "5", "--id", str(uuid.uuid4())]
        lab.operate(*too_much, "--propose")
        number = lab.ask("a", "GET", "/v1/proposals")["proposals"][-1]["proposal"]
        lab.operate("approvals", "approve", number, "--as", "bob")
        with pytest.raises(subprocess.CalledProcessError):
            lab.operate(*too_much)
        expect(proposal.locator(".badge")).to_have_text(["refused", "used"])


def test_a_viewer_sees_the_console_until_the_certificate_is_revoked(browser: Browser, lab: Lab) -> None:
    up_with_three_accounts(lab)
    lab.operate("certs", "issue", "--operator", "vera", "--role", "viewer")
    lab.ask("a", "POST", "/v1/proposals", {"acts": ["brief"], "seconds": 1})
    as_viewer = link_from("console", "--cluster", lab.folder / "lab.json", "--as", "vera")
    with as_viewer as link, visit(browser, link[0]) as page:
        expect(page.locator("#audit")).to_contain_text("propose: brief")
        expect(page.locator("#approvals")).to_contain_text("Nothing is waiting")
        expect(look_up(page, "1")).to_contain_text("5,000")
        lab.operate("certs", "revoke", "--operator", "vera")
        expect(page.locator("#verdict")).to_contain_text("Your certificate has been revoked")
        expect(page.locator("main")).to_have_class("stale")


def test_a_node_serves_the_console_itself_to_operators_alone_even_at_the_refusing_site(browser, lab):
    def as_caller(member, site):
        origin, (_, cert, key) = f"https://{lab.addresses(site)[0]}", lab.files(member)
        login = [{"origin": origin, "certPath": cert, "keyPath": key}]
        return visit(browser, f"{origin}/console", client_certificates=login, ignore_https_errors=True)

    lab.run("up", "--sample", "10")
    with as_caller(7, "a") as page:
        expect(page.locator("body")).to_contain_text("needs an operator's certificate")
        assert page.request.get(f"https://{lab.addresses('a')[0]}/console/views").status == 403
    lab.run("cut", "a:b")
    with as_caller(None, "a") as at_a, as_caller(None, "b") as at_b:
        # Either site refuses calls until the grant is issued, so wait until the holder is known.
        expect(at_a.locator("#verdict")).to_contain_text(re.compile("serves alone|which holds the grant"))
        page = at_b if "serves alone" in at_a.inner_text("#verdict") else at_a
        expect(page.locator("#verdict")).to_contain_text(re.compile("refuses calls.*which holds the grant"))
        expect(page.locator("#lab")).to_be_empty()


def status_of(link, method, path, body=None, key=None):
    return answer_to(link, method, path, body, key).status


def answer_to(link, method, path, body=None, key=None):
    headers = {"content-type": "application/json", "meridian-node": "a1", "authorization": f"Bearer {key}"}
    request = urllib.request.Request(
        link[1] + path, body and json.dumps(body).encode(), headers, method=method
    )
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    except urllib.error.HTTPError as refusal:
        return refusal


def test_the_door_names_its_ledger_and_shows_no_other(lab, tmp_path):
    lab.run("up", "--sample", "10")
    with door_to(lab) as link:
        for path in ["/console/views", "/v1/accounts/1", "/nowhere"]:
            assert answer_to(link, "GET", path, key=link[2]).headers["meridian-ledger"] == lab.cluster["id"]
        lab.operate("backup", "take", "--to", tmp_path / "backups")
        lab.run("restore", "--from", tmp_path / "backups")
        refusal = answer_to(link, "GET", "/v1/accounts/1", key=link[2])
        assert (refusal.status, refusal.headers["meridian-ledger"]) == (412, lab.cluster["id"])


def test_without_the_key_there_is_nothing_and_with_it_no_money_moves(browser, lab):
    lab.run("up", "--sample", "10")
    with door_to(lab) as link, visit(browser, f"{link[1]}/console/") as page:
        expect(page.locator("#verdict")).to_contain_text("needs an operator's login")
        for key in [None, "", link[2][:-1], "0" * 32]:
            assert status_of(link, "GET", "/console/views", key=key) == 401
            assert status_of(link, "GET", "/v1/accounts/1", key=key) == 401
            assert status_of(link, "PUT", "/console/lab/a", {"broken": True}, key) == 401
        assert status_of(link, "GET", "/console/views", key=link[2]) == 200
        for path in ["/v1/transfers", "/v1/transfers/batch", "/v1/cutoffs", "/v1/changes", "/v1/machines"]:
            assert status_of(link, "POST", path, TRANSFER, link[2]) in (404, 405)
        assert status_of(link, "POST", "/v1/proposals", {"acts": ["any"]}, link[2]) == 405

        page.goto(link[0])
        expect(page.locator("#verdict")).to_contain_text("Both sites serve")
        assert link[2] not in page.url
        assert page.context.cookies() == []


def test_another_site_can_do_nothing_with_an_operator_who_is_logged_in(browser, lab):
    attack = """async ([door, key]) => {
        const headers = { authorization: `Bearer ${key}`, "content-type": "application/json" };
        const tries = [
            fetch("/console/"),
            fetch(`${door}/console/views`, { credentials: "include" }),
            fetch(`${door}/console/lab/a`, { method: "PUT", headers, body: '{"broken": true}' }),
        ];
        return (await Promise.allSettled(tries)).map((it) => it.status);
    }"""
    lab.run("up")
    with door_to(lab) as link, door_to(lab) as other, visit(browser, link[0]) as page:
        expect(page.locator("#verdict")).to_contain_text("Both sites serve")
        # A page on another port of this machine: the nearest that a stranger can come.
        stranger = page.context.new_page()
        stranger.goto(f"{other[1]}/v1/accounts/1")
        assert stranger.evaluate(attack, [link[1], link[2]]) == ["fulfilled", "rejected", "rejected"]
        assert all(node["up"] for node in lab.ask("a", "GET", "/v1/status")["nodes"][:3])


def test_a_real_cluster_has_no_switches(browser, lab, tmp_path):
    lab.run("up")
    for name in ["lab.json", "ca.pem", "operator"]:
        (tmp_path / name).symlink_to(lab.folder / name)
    with link_from("console", "--cluster", tmp_path / "lab.json") as link, visit(browser, link[0]) as page:
        expect(page.locator("#verdict")).to_contain_text("Both sites serve")
        expect(page.locator("#lab")).to_be_empty()
        assert status_of(link, "PUT", "/console/lab/a", {"broken": True}, link[2]) == 404
