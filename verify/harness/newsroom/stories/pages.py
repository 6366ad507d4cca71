"""Stories that drive the source's and the journalist's pages in headless Chromium."""

import asyncio
import contextlib
import functools
import os
import re
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Coroutine
from typing import Any

from common.disks import fill, free, fresh, mount
from common.history import ids
from common.settings import args
from newsroom.commands import PASSPHRASE, Said, joining, log, whole
from newsroom.documents import NAME, make_documents, names_its_owner
from newsroom.files import CANARY
from newsroom.room import Room
from newsroom.sentences import MAY_HAVE_LOST, UNOPENED
from newsroom.story import Story, first_thread, story

Do = Callable[[Coroutine[Any, Any, Any]], Any]  # Each story runs in a thread, from which this awaits a command.


def in_a_thread(function: Callable[[Room, Do], None]) -> Story:
    @functools.wraps(function)
    async def told(room: Room) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.ExitStack() as room.pages:
            await asyncio.to_thread(
                function, room, lambda doing: asyncio.run_coroutine_threadsafe(doing, loop).result()
            )

    return story("pages")(told)


class Page:
    def __init__(self, room: Room, *words: object) -> None:
        from selenium import webdriver
        from selenium.webdriver.chrome.service import Service

        self.room = room
        options: Any = webdriver.ChromeOptions()
        for option in (
            "--headless=new",
            "--no-sandbox",
            "--disable-dev-shm-usage",
            "--disable-background-networking",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ):
            options.add_argument(option)
        self.browser = room.pages.enter_context(
            webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)
        )
        self.start(*words)

    def start(self, *words: object) -> None:
        self.process = subprocess.Popen(
            [args.hollowmere, *map(str, words), "--no-browser"],
            env=os.environ | {"HOME": str(args.out / "home")},
            stdout=-1,
            text=True,
        )
        self.room.pages.callback(self.process.wait)
        self.room.pages.callback(self.process.kill)
        self.url = next(line.strip() for line in self.process.stdout or () if "http://" in line)
        self.browser.get(self.url)

    def all(self, selector: str) -> Any:
        return self.browser.find_elements("css selector", selector)

    def text(self, selector: str = "body") -> str:
        return " ".join(
            self.browser.execute_script(
                "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText).join(' ')", selector
            ).split()
        )

    def value(self, selector: str) -> Any:
        return self.all(selector)[0].get_property("value")

    def type(self, selector: str, text: str) -> Any:
        self.all(selector)[0].clear()
        self.all(selector)[0].send_keys(text)

    def press(self, selector: str) -> Any:
        self.wait(
            lambda: self.browser.execute_script("document.querySelector(arguments[0]).click(); return true", selector)
        )

    def tab(self, number: int) -> None:
        self.browser.switch_to.window(self.browser.window_handles[number])

    def new_tab(self, url: str) -> None:
        self.browser.switch_to.new_window("tab")
        self.browser.get(url)

    def holds(self, *secrets: str) -> bool:
        return any(
            s in self.browser.page_source + "".join(e.get_property("value") for e in self.all("textarea, input"))
            for s in secrets
        )

    def wait(self, condition: Callable[[], Any], limit: int = 150, must: bool = True) -> Any:
        for _ in range(limit * 10):
            with contextlib.suppress(Exception):
                if result := condition():
                    return result
            time.sleep(0.1)
        if must:
            raise RuntimeError(f"still waiting at: {self.text()[:400]}")

    def expect(self, *words: str, **more: Any) -> Any:
        return self.wait(
            lambda: (
                any(w in self.text() for w in words)
                and self.browser.execute_script("return document.readyState") == "complete"
            ),
            **more,
        )

    def back_shows(self, *secrets: str) -> Any:
        for _ in range(self.browser.execute_cdp_cmd("Page.getNavigationHistory", {})["currentIndex"]):
            with contextlib.suppress(Exception):
                self.browser.back()
            if self.wait(lambda: [self.holds(*secrets)], 5, False) == [True]:
                return True

    def leave(self, button: str) -> None:
        self.press(button)
        with contextlib.suppress(Exception):
            time.sleep(1)
            self.browser.switch_to.alert.accept()

    def send(self, text: str | None = None) -> Any:
        """Gives the receipt or the problem."""
        if text:
            self.type("#text", text)
        self.browser.execute_script(
            "document.getElementById('receipt')?.remove(); document.getElementById('problem').hidden = true"
        )
        self.press("#send")
        said = self.wait(lambda: self.text("#receipt, #problem:not([hidden])"), 250)
        log("    page:", self.room.name, said)
        time.sleep(0.5)
        return said

    def unlock(self) -> None:
        self.wait(lambda: self.type("#passphrase", PASSPHRASE + "\n") or True)
        self.expect("Check now")

    def inbox(self, folder: str = "inbox") -> Any:
        return self.browser.get(f"{self.url}?folder={folder.replace('-', '_')}") or self.text("#list")

    def open(self, thread: str) -> None:
        self.browser.get(f"{self.url}thread?id={thread}")
        self.expect("Your reply")

    def check(self) -> None:
        self.inbox()
        self.press("#check")
        time.sleep(1)
        self.expect("Last checked")


def journalist(room: Room, who: str, *options: object) -> Page:
    (page := Page(room, "desk", "open", "--data", room.home(who), *options)).unlock()
    return page


def source(room: Room, who: str) -> Page:
    page = Page(room, "tip", "open", *joining())
    page.type("#invitation", room.invitation.read_text().strip())
    page.press("main form button")
    page.expect("Fingerprint")
    if who in room.phrases:
        page.type("#phrase", room.phrases[who] + "\n")
    else:
        page.press("#first")
        page.expect("I have kept these words")
        room.phrases[who] = page.text("#phrase")
        page.press("#kept")
        page.press("main button")
    page.expect("Your message")
    return page


def words() -> str:
    return f"m{next(ids)} {CANARY}"


@in_a_thread
def send_is_pressed_again_much_later(room: Room, do: Do) -> None:
    hosts = do(room.open(desks=("Ada", "Ben"), disk="250m"))
    page = source(room, "s")
    for host in hosts:
        fill(host.dir)
    refused = page.send(words())
    for host in hosts:
        free(host.dir)
    do(room.sign("remove-journalist", "Ben"))
    do(room.publish())
    time.sleep(305)  # Longer than a visit keeps its roster.
    room.claim(
        "T33",
        "Ben" not in (receipt := page.send()),
        "a tip that was refused, and is sent again five minutes after the removal, leaves him out",
        refused,
        receipt,
    )


@in_a_thread
def a_warning_and_the_idle_lock(room: Room, do: Do) -> None:
    """Cy has joined after a tip came, so she cannot open it.

    She unlocks her desk and looks away, and it locks itself."""
    do(room.open())
    do(room.sent("s"))
    do(room.new_desk("Cy"))
    do(room.sign("add-journalist", room.cards["Cy"]))
    do(room.publish())
    page = journalist(room, "Cy", "--lock-after", 25)
    first = page.wait(lambda: UNOPENED in (status := page.text("#status")) and status, 24, False)
    page.expect("It locked itself")
    page.unlock()
    page.expect("Last checked")
    room.claim(
        "T41",
        UNOPENED in page.text("#status"),
        "a warning that only an unattended page showed is shown again",
        first,
        "THEN",
        page.text("#status"),
    )


@in_a_thread
def the_request_to_send_fails(room: Room, do: Do) -> None:
    """Chromium fails the requests that are under way when a laptop changes networks."""
    disk = room.homes["Ada"] = mount(room.dir / "Ada", "200m")
    do(room.open())
    page = source(room, "s")
    page.send(words())
    page.browser.execute_script(
        "const real = fetch; let once = true; window.fetch = (url, init) => url.startsWith('send') && once"
        " ? (once = false, Promise.reject(new TypeError())) : real(url, init)"
    )
    said = page.send(text := words())
    inbox = do(room.inbox("Ada"))
    room.claim(
        "T53",
        "Sent" not in said or inbox.row(text.split()[0]),
        "the page does not answer Send with the last message's receipt",
        said,
        inbox,
    )

    page = journalist(room, "Ada")
    page.open(first_thread(inbox))
    time.sleep(8)
    fill(disk)
    page.browser.execute_script("arguments[0].value = 'A long answer. '.repeat(1500)", page.all("#text")[0])
    page.all("#text")[0].send_keys("End")
    text = page.value("#text")
    time.sleep(2)
    page.press("#send")
    time.sleep(15)
    said, left = page.text("#receipt, #problem:not([hidden])"), page.value("#text")
    free(disk)
    room.claim(
        "T50",
        said or left == text,
        "on a full disk Send keeps the text, or says what happened",
        f"The page says {said!r}, and the box holds {len(left)} of {len(text)} characters.",
    )


@in_a_thread
def hidden_details(room: Room, do: Do) -> None:
    do(room.open())
    files, page = make_documents(room.dir / "samples"), source(room, "s")
    if not all(names_its_owner(f.read_bytes()) or NAME in f.name for f in files):
        raise RuntimeError("the search for the name is blind")
    page.all("#files")[0].send_keys("\n".join(map(str, files)))
    page.wait(
        lambda: page.all("#send")[0].is_enabled() and len(page.all("#attached > li[data-file]")) == len(files), 250
    )
    told = {f.name: page.text(f'#attached > li[data-name="{f.name}"]') for f in files}
    room.claim(
        "T47",
        "held back, so nothing was sent" in (said := page.send(words())),
        "nothing is sent while a file is held back",
        said,
    )
    for name in (held := [name for name in told if "held back" in told[name]]):
        page.press(f'#attached > li[data-name="{name}"] > button')
        page.wait(lambda: not page.all(f'#attached > li[data-name="{name}"]'))
    receipt = page.send()
    thread = do(room.desk("list", "Ada")).rows[0]["id"]
    do(room.desk("read", "Ada", thread, "--to", saved := fresh("read")))
    sent = [name for name in told if name not in held]
    room.claim(
        "T53", all(f"file-{n}" in receipt for n in range(1, len(sent) + 1)), "the receipt lists every file", receipt
    )
    for number, name in enumerate(sent, 1):
        copy = next(f for f in saved.rglob("*") if re.fullmatch(rf"file-{number}(\..*)?", f.name))
        room.claim("T48", NAME.lower() not in copy.name.lower(), "a file's own name is not sent", name, copy.name)
        if "will be sent as it is" not in told[name] or name.endswith((".pdf", ".jpg", ".heic", ".mp4", ".doc")):
            room.claim(
                "T47",
                not names_its_owner(copy.read_bytes()),
                f"{name} arrives without its owner's name",
                told[name][:300],
            )
    log(
        "    held back:",
        held,
        "as it is:",
        [n for n in sent if "will be sent as it is" in told[n]],
    )
    page.new_tab(page.url)
    page.expect("Your message")
    page.tab(0)
    page.leave("#quit")
    page.expect("The program has ended")
    room.claim(
        "T46",
        page.process.wait(30) == 0 and not os.listdir("/dev/shm"),
        "Quit leaves no copy in memory",
        os.listdir("/dev/shm"),
    )
    secrets = CANARY, room.phrases["s"], "photo.jpg", "The Courier"
    room.claim("T49", not page.back_shows(*secrets), "Back shows nothing after a source's Quit")
    page.tab(1)
    room.claim("T49", not page.holds(*secrets), "nor does a second tab")

    trace = room.dir / "trace"
    tip = do(
        room.tip(
            "send",
            "t",
            *(f for f in files if f.name in ("photo.jpg", "report.pdf", "memo.docx")),
            "--message",
            "x",
            wrap=("strace", "-f", "--seccomp-bpf", "-z", "-o", trace, "-e", "trace=open,openat,creat,mkdir,mkdirat"),
        )
    )
    written = {
        path
        for path in re.findall(r'"(/[^"]*)"(?:.*O_CREAT|, 0\d+\))', trace.read_text())
        if not path.startswith(("/dev/", "/proc/"))
    }
    room.claim(
        "T46",
        not tip.code and not written,
        "tip send, with files to clean, creates nothing outside /dev/shm",
        sorted(written)[:6],
        tip,
    )


@in_a_thread
def a_page_that_stays_open(room: Room, do: Do) -> None:
    hosts = do(room.open(desks=("Ada", "Ben", "Cy"), disk="250m"))
    page, texts = source(room, "s"), [words() for _ in range(4)]
    page.send(texts[0])
    page.send(texts[0])
    inbox = do(room.inbox("Ben"))
    room.claim("T53", len(inbox.rows) == 2, "the same words, sent twice on purpose, arrive twice", inbox)
    room.repeats()
    reply = do(room.reply("Ben", first_thread(inbox), text=f"m{next(ids)} <img src=x><b>bold</b>"))
    page.press("#check")
    page.expect(reply.msg)
    room.claim("T52", "<b>bold</b>" in page.text() and not page.all("img, article b"), "a reply's markup is only text")
    do(room.sign("remove-journalist", "Ben"))
    do(room.publish())
    room.claim(
        "T33",
        "Ben" not in (receipt := page.send(texts[1])),
        "a page that was open before the removal does not seal to him",
        receipt,
    )
    page.press("#check")
    time.sleep(6)
    room.claim("T34", reply.msg not in page.text(), "Look for replies then hides his reply", page.text("#replies"))
    for host in hosts:
        host.pause()
    failed = page.send(texts[2])
    for host in hosts:
        host.resume()
    room.claim("T53", "Sent" not in failed and page.value("#text") == texts[2], "a failed try keeps the text", failed)
    time.sleep(10)
    again = page.send()
    fill(hosts[1].dir)
    half = page.send(texts[3])
    free(hosts[1].dir)
    inbox = do(room.inbox("Ada"))
    room.repeats()
    room.claim(
        "T53",
        "Sent" in again and sum(r["msg"] == texts[2].split()[0] for r in inbox.rows) == 1,
        "Send, pressed again, does not double it",
        again,
        len(inbox.rows),
    )
    room.claim("T21", "only one" in half, "the page says when only one host has it", half)

    def looks_again() -> bool:
        page.press("#check")
        time.sleep(8)
        return "Two of" in page.text("#receipt")

    room.claim(
        "T53",
        page.wait(looks_again, 1, False),
        "Look for replies gets the second receipt",
        page.text("#receipt"),
    )


@in_a_thread
def drafts_and_locks(room: Room, do: Do) -> None:
    disk = room.homes["Ada"] = mount(room.dir / "Ada", "200m")
    do(room.open())
    do(room.sent("s", text=f"m{next(ids)} {CANARY} <img src=x><b>bold</b>"))
    thread, page = do(room.desk("list", "Ada")).rows[0]["id"], journalist(room, "Ada")
    room.claim(
        "T30",
        (rival := do(room.desk("list", "Ada"))).says("open in another program"),
        "a second program is refused",
        rival,
    )
    page.open(thread)
    room.claim("T52", "<b>bold</b>" in page.text() and not page.all("img, article b"), "a tip's markup is only text")

    def answer(url: str, method: str = "GET", **headers: Any) -> Any:
        try:
            return urllib.request.urlopen(
                urllib.request.Request(url, method=method, headers=headers), timeout=10
            ).status
        except urllib.error.HTTPError as refusal:
            return refusal.code

    codes = [
        answer(page.url),
        answer(re.sub(r"(:\d+/).*", r"\1", page.url)),
        answer(page.url, Host="evil.example"),
        answer(page.url + "lock", "POST", Origin="http://evil.example"),
    ]
    if open("/proc/self/uid_map").read().split()[2] != "1":
        script = f"import urllib.request as u; u.urlopen('{page.url}')"
        codes.append(
            400
            * subprocess.run(
                ["setpriv", "--reuid=65534", "/usr/bin/python3", "-c", script], capture_output=True
            ).returncode
        )
    room.claim("T52", codes[0] == 200 and min(codes[1:]) >= 400, "another path, host, origin or user is refused", codes)

    page.new_tab(page.browser.current_url)
    page.expect("Your reply")
    page.tab(0)
    page.type("#text", draft := words() + "\nsecond line")
    page.leave("#lock")
    page.expect("Your desk is locked")
    room.claim("T49", not page.back_shows(CANARY), "Back shows nothing after Lock")
    page.tab(1)
    room.claim("T49", not page.holds(CANARY), "nor does a second tab")
    page.browser.close()
    page.tab(0)
    page.browser.get(page.url)
    page.unlock()
    page.open(thread)
    room.claim("T50", page.value("#text") == draft, "a draft outlasts Lock", page.value("#text"))
    page.type("#text", draft := words())
    time.sleep(3)
    page.process.kill()
    page.expect("The program has ended")
    room.claim(
        "T49", not page.holds(CANARY) and not page.back_shows(CANARY), "nothing is shown after the desk is killed"
    )
    page.start("desk", "open", "--data", disk, "--lock-after", 12)
    page.unlock()
    page.open(thread)
    room.claim("T50", page.value("#text") == draft, "and SIGKILL", page.value("#text"))
    page.type("#text", draft := words())
    room.claim(
        "T49",
        page.expect("It locked itself", limit=60, must=False) and not page.holds(CANARY),
        "an idle desk locks itself",
    )
    page.unlock()
    page.open(thread)
    room.claim("T50", page.value("#text") == draft, "and the idle lock", page.value("#text"))
    page.leave("#quit")
    page.expect("The program has ended")
    page.process.wait(30)
    room.claim("T49", not page.back_shows(CANARY), "Back shows nothing after a desk's Quit")

    page.start("desk", "open", "--data", disk)
    page.unlock()
    page.open(thread)
    time.sleep(5)
    fill(disk)
    page.browser.execute_script("arguments[0].value = 'A long answer. '.repeat(1500)", page.all("#text")[0])
    page.all("#text")[0].send_keys("End")
    time.sleep(3)
    draft, warning = page.value("#text"), page.text("#problem:not([hidden])")
    page.press("#lock")
    time.sleep(2)
    with contextlib.suppress(Exception):
        warning += page.browser.switch_to.alert.text
        page.browser.switch_to.alert.accept()
    free(disk)
    page.browser.get(page.url)
    if page.all("#passphrase"):
        page.unlock()
    page.open(thread)
    room.claim(
        "T50",
        page.value("#text") == draft or warning,
        "on a full disk a draft is kept, or the page says that it is not",
        f"{len(page.value('#text'))} of {len(draft)} characters",
    )
    said = page.send(text := words())
    room.claim(
        "T3",
        "Two hosts" in said and not page.value("#text") and do(room.replies("s")).row(text.split()[0]),
        "a reply from the page arrives, and ends the draft",
        said,
    )


@in_a_thread
def sorting_junk(room: Room, do: Do) -> None:
    do(room.open(desks=("Ada", "Ben", "Cy")))
    kinds = "starred", "renamed", "drafted", "answered", "junk", "own-star", "late-star", "late-tip", "late-answer"

    async def everyone() -> list[Said]:
        return await asyncio.gather(*(room.sent(kind, text=f"<{kind}> {CANARY}") for kind in kinds))

    do(everyone())
    ben = journalist(room, "Ben")
    ben.wait(lambda: len(ben.all(".threads a")) == len(kinds))
    thread = {
        kind: next(a.get_attribute("id")[5:] for a in ben.all(".threads a") if f"<{kind}>" in a.text) for kind in kinds
    }

    def star(page: Page, kind: str) -> None:
        page.open(thread[kind])
        page.press("#star")
        page.expect("★")

    star(ben, "starred")
    ben.open(thread["renamed"])
    ben.press("#rename")
    ben.type("#name", "The clerk\n")
    ben.expect("Your colleagues know it as")
    ben.open(thread["drafted"])
    ben.type("#text", "Dear")
    time.sleep(2)
    ben.open(thread["answered"])
    ben.send(words())
    ada = journalist(room, "Ada")
    ada.wait(lambda: len(ada.all(".threads a")) == len(kinds) and "Answered" in ada.text())
    star(ada, "own-star")
    ada.inbox()
    ada.press("#all")
    ada.press("#delete")
    ada.expect("permanently")
    ada.new_tab(ada.url)
    star(ada, "late-star")
    ada.tab(0)
    late = do(room.sent("late-tip"))
    ben.open(thread["late-answer"])
    ben.send(answer := words())
    ada.press("#confirm")
    ada.expect("Threads erased from this computer")
    left = {kind for kind in kinds if ada.all(f"#open-{thread[kind]}")}
    room.claim("T51", "own-star" in left, "a starred thread is left out", left)
    room.claim("T51", "late-star" in left, "even if it was starred, in another tab, after the question", left)
    room.claim(
        "T27",
        {"late-tip", "late-answer"} <= left and "junk" not in left,
        "so is one with a tip or a reply that has not been shown",
        left,
    )
    ada.wait(lambda: ada.inbox() and "confirmed a deletion" not in ada.text())
    ben.check()
    ben.wait(lambda: "Deleted by others (" in ben.text("#folders"))
    inbox = {kind for kind in kinds if ben.all(f"#open-{thread[kind]}")}
    ben.press("#folders a:last-child")
    ben.expect("Someone has told the hosts")
    room.claim(
        "T51",
        inbox >= set(kinds) - {"junk", "late-star"} and "junk" not in inbox and ben.all(f"#open-{thread['junk']}"),
        "a colleague keeps what he starred, renamed, drafted or answered",
        inbox,
    )
    cy = do(room.inbox("Cy"))
    room.claim(
        "T25", not cy.row("<junk>") and whole(cy, late), "a colleague who had not fetched the junk never does", cy
    )
    room.claim("T3", do(room.replies("late-answer")).row(answer.split()[0]), "the late reply reaches its source")

    for host in room.hosts:
        host.kill()
    for host in room.hosts:
        host.come_back()
    time.sleep(15)
    do(room.sign("renew"))
    do(room.publish(accept_loss=True))
    do(room.settled())
    ben.check()
    room.claim(
        "T15",
        ben.expect(MAY_HAVE_LOST, limit=30, must=False),
        "an open desk is warned when every disk is lost",
        ben.text("#status"),
    )
    ben.check()
    tip = do(room.send("new"))
    room.claim(
        "T17",
        not tip.code and "Ben" in tip.rows[-1]["readers"],
        "and gives the empty hosts its keys again",
        tip,
    )
