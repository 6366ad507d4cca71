"""A hurried source and a hurried journalist: repeated clicks, a wrong turn, and a second tab."""

import json
import os
import subprocess

from newsroom_browser import Page, invitation, journalist, launcher, open_newsroom, source, testnet, unlock, work
from selenium.webdriver.common.keys import Keys

TIP = "A tip that gets three short replies"
REPLIES = ("Reply one", "Reply two", "Reply three")
UNSENT = "Written under the wrong phrase"


def run(*arguments: object, phrase: str = "") -> str:
    environment = dict(os.environ, HOLLOWMERE_PHRASE=phrase, HOLLOWMERE_PASSPHRASE="testnet")
    return subprocess.run(
        [launcher, *map(str, arguments)], env=environment, check=True, capture_output=True, text=True
    ).stdout


def centre(page: Page, selector: str) -> dict[str, float]:
    script = (
        "const box = arguments[0].getBoundingClientRect(); return {x: box.x + box.width / 2, y: box.y + box.height / 2}"
    )
    spot: dict[str, float] = page.browser.execute_script(script, page.find(selector))
    return spot


def click(page: Page, spot: dict[str, float]) -> None:
    for kind in "mouseMoved", "mousePressed", "mouseReleased":
        page.browser.execute_cdp_cmd(
            "Input.dispatchMouseEvent", {"type": kind, "button": "left", "clickCount": 1, **spot}
        )


def stop_the_clock(page: Page) -> None:
    """Every click then comes at once after the last change, however slow this machine is."""
    script = "performance.now = () => 0"
    page.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    page.browser.execute_script(script)


def in_a_second_tab(page: Page, address: str, words: str) -> tuple[str, str]:
    first = page.browser.current_window_handle
    page.browser.switch_to.new_window("tab")
    page.browser.get(address)
    page.expect(words)
    second = page.browser.current_window_handle
    page.browser.switch_to.window(first)
    return first, second


def finds_the_way_back_to_the_phrase(page: Page, phrase: str) -> None:
    open_newsroom(page)
    page.press("#first")
    page.expect("I have kept these words")
    page.press("#other-phrase")
    page.expect("Been here before?")
    page.press("#first")
    page.expect("I have kept these words")
    page.press("#kept")
    page.press("main button")
    page.expect("Your message")
    page.type("#text", UNSENT)
    page.press("#other-phrase")
    page.expect("Been here before?")
    page.type("#phrase", phrase + Keys.ENTER)
    page.expect(REPLIES[-1])
    assert page.value("#text") == UNSENT
    assert page.text().index(REPLIES[0]) < page.text().index("Messages of yours"), page.text()


def deletes_one_reply_only(page: Page) -> None:
    first, second = in_a_second_tab(page, page.url, REPLIES[0])
    for control in "article summary", "article button":
        spot = centre(page, control)
        click(page, spot)
    page.wait(lambda: REPLIES[0] not in page.text())
    for _ in range(3):
        click(page, spot)
    page.wait(lambda: "One moment" not in page.text())
    assert len(page.all("article")) == 2, page.text()
    page.browser.switch_to.window(second)
    page.wait(lambda: REPLIES[0] not in page.text())
    assert REPLIES[1] in page.text()
    page.browser.close()
    page.browser.switch_to.window(first)


def leaves_out_one_file_only(page: Page) -> None:
    files = [work / f"notes-{number}.txt" for number in range(3)]
    for file in files:
        file.write_text("Some notes\n")
    page.attach(*files)
    stop_the_clock(page)
    spot = centre(page, "#attached button")
    click(page, spot)
    page.wait(lambda: len(page.all("#attached > li")) == 2)
    assert centre(page, "#attached button") == spot
    page.browser.execute_script("attached.addEventListener('click', () => window.pressed = true)")
    click(page, spot)
    assert not page.browser.execute_script("return window.pressed")
    click(page, {**spot, "x": spot["x"] + 20})
    page.wait(lambda: len(page.all("#attached > li")) == 1)


def a_new_page_takes_no_click_from_a_resting_pointer(page: Page) -> None:
    """As if the question had put its button where the last click was."""
    page.press("#delete")
    page.expect("permanently")
    spot = centre(page, "#confirm")
    page.press("a.button")
    page.expect("Your reply")
    click(page, spot)
    page.press("#delete")
    page.expect("permanently")
    page.browser.execute_script("arguments[0].onclick = () => !(window.pressed = true)", page.find("#confirm"))
    click(page, spot)
    assert not page.browser.execute_script("return window.pressed")
    page.press("a.button")
    page.expect("Your reply")


def deletes_the_thread_from_every_tab(page: Page) -> None:
    _, second = in_a_second_tab(page, page.browser.current_url, TIP)
    page.find("#delete").click()
    page.expect("permanently")
    page.find("#confirm").click()
    page.expect("Threads erased from this computer: 1")
    page.browser.switch_to.window(second)
    page.expect("Inbox (")
    assert TIP not in page.text()


def main() -> None:
    join = "--testnet", "--bootstrap", testnet / "bootstrap"
    desk = "--data", testnet / "desk"
    before = {json.loads(line)["thread"] for line in run("desk", "list", "--json", *desk).splitlines()}
    phrase = json.loads(run("tip", "send", invitation, "--message", TIP, "--json", *join))["phrase"]
    (thread,) = {json.loads(line)["thread"] for line in run("desk", "list", "--json", *desk).splitlines()} - before
    for reply in REPLIES:
        run("desk", "reply", thread, "--message", reply, *desk)
    with source() as page:
        page.resize(960, 2400)
        finds_the_way_back_to_the_phrase(page, phrase)
        deletes_one_reply_only(page)
        leaves_out_one_file_only(page)
    assert len(run("tip", "replies", invitation, "--json", *join, phrase=phrase).splitlines()) == 2
    with source("--wait") as page:
        page.type("#invitation", invitation)
        page.press("main form button")
        page.expect("Time left")
        page.look("source-waiting")
        page.press("main summary")
        page.press("#now")
        page.expect("The Testnet Courier")
    with journalist() as page:
        page.resize(960, 2400)
        unlock(page)
        stop_the_clock(page)
        page.press(".threads a")
        page.expect("Your reply")
        a_new_page_takes_no_click_from_a_resting_pointer(page)
        deletes_the_thread_from_every_tab(page)


main()
